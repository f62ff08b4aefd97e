# Prometheus alert rules. Scrape each training job's coordinators under one `job` label.
# With no hosts, the lead passes round about once a minute. So each rule combines the coordinators, and looks back two
# minutes for what only a leader reports.
groups:
  - name: instep
    rules:
      - alert: InstepHasNoLeader
        expr: sum by (job) (instep_leader) != 1
          or (max by (job) (last_over_time(instep_finished[1d])) == 0 unless on (job) instep_leader
          unless max by (job) (last_over_time(instep_stopped[1d])) == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The job does not have exactly one leader."
      - alert: InstepDataIsMissing
        expr: max by (job) (max_over_time(instep_data_lost[2m])) == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "A committed step can't be rebuilt. See docs/recovery.md."
      - alert: InstepIsStalled
        expr: (max by (job) (instep_since_commit_seconds - instep_save_interval_seconds) > 300
          or max by (job) (max_over_time(instep_agreed_step[2m])) == max by (job) (max_over_time(instep_agreed_step[2m] offset 5m)))
          and max by (job) (instep_finished) == 0 unless max by (job) (instep_stopped) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No step has run for five minutes. `instep status` says why."
      - alert: InstepRecoveryIsStuck
        expr: max by (job) (instep_recovering) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A new leader can't find out where the job stands. `instep status` says why."
      - alert: InstepCommitsLag
        expr: max by (job) (max_over_time(instep_commit_lag_seconds[1m]))
          - max by (job) (max_over_time(instep_save_interval_seconds[1m])) > 90
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Agreed steps are not being saved."
      - alert: InstepStoreIsIncomplete
        expr: min by (job) (min_over_time(instep_stored[2m])) == 0
          and max by (job) (max_over_time(instep_committed_step[2m])) > 0
        for: 7m
        labels: {severity: warning}
        annotations:
          summary: "The store alone could not rebuild the committed steps."
      - alert: InstepSnapshotsFail
        expr: max by (job) (instep_failed_snapshots) >= 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Snapshots keep failing, so the log grows."
      - alert: InstepStateHasDrifted
        expr: sum by (job) (increase(instep_drifted_workers_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A worker's state differed from the others'. Suspect its hardware or its libraries."
      - alert: InstepSubmissionsDiffer
        expr: sum by (job) (increase(instep_mismatches_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Workers have submitted different tensors. `instep status` names them."
      - alert: InstepGoodputIsLow
        expr: max by (job) (avg_over_time(instep_goodput[15m])) < 0.5 and max by (job) (instep_finished) == 0
          unless max by (job) (instep_stopped) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Less than half of the workers' time goes into steps."
      - alert: InstepScalarIsNotFinite
        expr: count by (job, name) (instep_scalar * 0 != 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The loop's {{ $labels.name }} is NaN or infinite."
      - alert: InstepHasAWarning
        expr: max by (job) (max_over_time(instep_warnings[2m])) > 0
        for: 4m
        labels: {severity: warning}
        annotations:
          summary: "`instep status` has a warning, such as samples that crash their readers."

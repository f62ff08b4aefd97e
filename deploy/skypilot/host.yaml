# NOT RUN: this task matches SkyPilot's schema, and has not been launched.
#
#     sky jobs launch --detach-run host.yaml --secret INSTEP_TOKEN --env COORDINATOR=HOST:7000
#
# Launch it once for each machine. With `num_nodes`, SkyPilot would restart all machines when one is preempted.
# The machines must share a network in which ports 7000 and 7100 are open.
name: instep-host
resources:
  infra: aws/us-east-2
  accelerators: L4:1
  use_spot: true
  job_recovery:
    recover_on_exit_codes: [75]
workdir: .
envs:
  COORDINATOR: null
  AWS_REGION: us-east-2
secrets:
  INSTEP_TOKEN: null
setup: pip install dist/instep-*.whl torch
run: |
  exec instep run --join "$COORDINATOR" --listen 0.0.0.0:7100 --workers "$SKYPILOT_NUM_GPUS_PER_NODE" \
      --dir ~/instep --notices aws --exit-code-on-notice 75 -- python train.py

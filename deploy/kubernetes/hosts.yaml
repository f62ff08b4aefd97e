# NOT RUN: an API server accepts this object, but no pod has run.
#
# One host in each pod. Change `parallelism` at any time to resize the job.
apiVersion: batch/v1
kind: Job
metadata:
  name: instep-hosts
spec:
  # Without `completions`, no pod is replaced once one has exited with 0. So a preempted or evicted host must exit otherwise.
  parallelism: 8
  # Kubernetes counts failed pods over the whole life of a Job, so any limit would end a long one that is sound.
  backoffLimit: 2147483647
  podFailurePolicy:
    rules:
      - action: FailJob  # The program is wrong, and a restart would hide that.
        onExitCodes: {containerName: host, operator: In, values: [3]}
      - action: Ignore
        onExitCodes: {containerName: host, operator: In, values: [75]}
      - action: Ignore
        onPodConditions:
          - {type: DisruptionTarget, status: "True"}
  template:
    spec:
      serviceAccountName: instep
      restartPolicy: Never
      terminationGracePeriodSeconds: 60
      containers:
        - name: host
          image: registry.example/my-training:1
          command: [instep]
          args:
            - run
            - --join=instep-coordinator:7000
            - --listen=0.0.0.0:7100
            - --workers=8
            - --dir=/var/lib/instep
            - --exit-code-on-notice=75
            - --exit-code-on-eviction=75
            - --
            - python
            - train.py
          envFrom:
            - secretRef: {name: instep}
          resources:
            limits: {nvidia.com/gpu: "8"}
          volumeMounts:
            - {name: pieces, mountPath: /var/lib/instep}
      volumes:
        - {name: pieces, emptyDir: {}}

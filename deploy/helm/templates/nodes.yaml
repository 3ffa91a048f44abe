{{- $node := .Values.node -}}
{{- $user := int .Values.user -}}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-node
spec:
  selector:
    matchLabels: {{- include "labels" (list . "node") | nindent 6 }}
  # One node drains at a time, and the next only once that one has joined again.
  updateStrategy: {type: RollingUpdate, rollingUpdate: {maxUnavailable: 1}}
  template:
    metadata:
      labels: {{- include "labels" (list . "node") | nindent 8 }}
      annotations:
        # Or the autoscaler could remove a machine without a SIGTERM for its node.
        cluster-autoscaler.kubernetes.io/enable-ds-eviction: "true"
    spec:
      {{- include "pod" (list . $node) | nindent 6 }}
      hostNetwork: true  # So that a node keeps its name, and no overlay slows it.
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: {{ $node.stopSeconds }}
      initContainers:
        # The kubelet makes the directory for root alone.
        - name: directories
          {{- include "image" . | nindent 10 }}
          args:
            - sh
            - -ec
            - chmod 1777 /dev/shm; mkdir -p /dev/shm/plasmid; chown -h {{ $user }}:{{ $user }} /dev/shm/plasmid
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts: [{name: memory, mountPath: /dev/shm}]
      containers:
        - name: node
          {{- include "image" . | nindent 10 }}
          {{- include "unprivileged" . | nindent 10 }}
          env:
            - {name: ADDRESS, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: PLASMID_SOCKET, value: /dev/shm/plasmid/node.sock}  # Also for `kubectl exec`.
          args:
            - plasmid
            - node
            - --listen=[$(ADDRESS)]:{{ $node.port }}
            - --http=[$(ADDRESS)]:{{ $node.httpPort }}
            - --join={{ .Release.Name }}-catalog.{{ .Release.Namespace }}.svc:7100
            - --secret-file=/mnt/secret/secret
            - --socket=$(PLASMID_SOCKET)
            - --group={{ $user }}
            - --store={{ $node.store }}
            {{- if $node.spill }}
            - --spill-dir=/mnt/spill
            - --spill-limit={{ $node.spill }}B
            {{- end }}
            {{- range $node.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: peers, containerPort: {{ $node.port }}}
            - {name: http, containerPort: {{ $node.httpPort }}}
          # There is no probe of liveness: to restart a slow node would lose its copies.
          readinessProbe: {httpGet: {path: /health, port: http}, periodSeconds: 2, timeoutSeconds: 5}
          resources:
            requests: {cpu: {{ quote $node.cpu }}, memory: {{ quote $node.memory }}}
            limits: {memory: {{ quote $node.memory }}}
          volumeMounts:
            - {name: memory, mountPath: /dev/shm}
            - {name: secret, mountPath: /mnt/secret, readOnly: true}
            - {name: spill, mountPath: /mnt/spill}
      volumes:
        - name: memory
          hostPath: {path: /dev/shm/{{ .Release.Namespace }}.{{ .Release.Name }}, type: DirectoryOrCreate}
        - {{ include "secret" . }}
        - {name: spill, emptyDir: {}}

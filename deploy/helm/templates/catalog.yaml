apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-catalog
spec:
  clusterIP: None  # Nodes try every catalog's own address.
  publishNotReadyAddresses: true
  selector: {{- include "labels" (list . "catalog") | nindent 4 }}
  ports: [{name: nodes, port: 7100}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-catalog
spec:
  replicas: {{ if .Values.catalog.etcd }}2{{ else }}1{{ end }}
  strategy: {type: {{ if .Values.catalog.etcd }}RollingUpdate{{ else }}Recreate{{ end }}}
  selector:
    matchLabels: {{- include "labels" (list . "catalog") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "labels" (list . "catalog") | nindent 8 }}
    spec:
      {{- include "pod" (list . .Values.catalog) | nindent 6 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "labels" (list . "catalog") | nindent 14 }}
      containers:
        - name: catalog
          {{- include "image" . | nindent 10 }}
          {{- include "unprivileged" . | nindent 10 }}
          env: [{name: ADDRESS, valueFrom: {fieldRef: {fieldPath: status.podIP}}}]
          args:
            - plasmid
            - catalog
            - --listen=[$(ADDRESS)]:7100
            - --http=[$(ADDRESS)]:7101
            - --secret-file=/mnt/secret/secret
            {{- include "storage" . | nindent 12 }}
          ports: [{name: nodes, containerPort: 7100}, {name: http, containerPort: 7101}]
          readinessProbe: {httpGet: {path: /health, port: http}, periodSeconds: 2, timeoutSeconds: 5}
          resources: {requests: {cpu: 500m, memory: 512Mi}}
          volumeMounts:
            - {name: records, mountPath: /mnt/catalog}
            - {name: secret, mountPath: /mnt/secret, readOnly: true}
      volumes:
        - {{ include "records" . }}
        - {{ include "secret" . }}

# These run once, at the install. A catalog that restarts must never begin a new cluster.
{{- if .Values.catalog.init }}
{{- if not .Values.catalog.etcd }}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ .Release.Name }}-catalog
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-weight: "-1"
    helm.sh/hook-delete-policy: hook-failed  # By default, a second install would delete it.
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 10Gi}}
  {{- with .Values.catalog.storageClassName }}
  storageClassName: {{ quote . }}
  {{- end }}
---
{{- end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 2
  template:
    spec:
      {{- include "pod" (list . .Values.catalog) | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: init
          {{- include "image" . | nindent 10 }}
          {{- include "unprivileged" . | nindent 10 }}
          args:
            - plasmid
            - catalog
            - --init
            {{- include "storage" . | nindent 12 }}
          volumeMounts:
            - {name: records, mountPath: /mnt/catalog}
            - {name: secret, mountPath: /mnt/secret, readOnly: true}
      volumes:
        - {{ include "records" . }}
        - {{ include "secret" . }}
{{- end }}

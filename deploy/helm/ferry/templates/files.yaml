apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-files
  labels: {{- include "ferry.release" . | nindent 4 }}
binaryData:
  files: {{ .Values.files | quote }}

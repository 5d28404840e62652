{{- range list "ledger" "gateway" "relay" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
  labels: {{- include "ferry.release" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "ferry.release" $ | nindent 6 }}
      app.kubernetes.io/component: {{ . }}
{{- end }}

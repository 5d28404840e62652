{{- $hosts := dict }}
{{- range .Values.processes }}
{{- range $listen := .listens }}
{{- range .addresses }}
{{- $_ := set $hosts .service (append (default list (get $hosts .service)) (merge (dict "target" $listen.name) .)) }}
{{- end }}
{{- end }}
{{- end }}
{{- range $service, $ports := $hosts }}
{{- $settings := ternary $.Values.innerService $.Values.service (first $ports).inner }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $service }}
  labels: {{- include "ferry.release" $ | nindent 4 }}
  annotations: {{- merge (dict "external-dns.alpha.kubernetes.io/hostname" (first $ports).host) $settings.annotations | toYaml | nindent 4 }}
spec:
  type: {{ $settings.type }}
  # No node is ready before it has reached others.
  publishNotReadyAddresses: true
  selector:
    {{- include "ferry.release" $ | nindent 4 }}
    ferry.service/{{ $service }}: "true"
  # A port's name is on only one of the host's pods.
  ports:
    {{- range $ports }}
    - { name: p{{ .port }}, port: {{ .port }}, targetPort: {{ .target }} }
    {{- end }}
{{- end }}

{{- /* One StatefulSet for all the nodes would mount every node's keys in every pod. */}}
{{- $proxy := include "ferry.proxy" . | fromYamlArray }}
{{- range $p := .Values.processes }}
{{- $settings := get $.Values $p.role }}
{{- $isNode := eq $p.role "ledger" }}
{{- $signer := $.Values.signer }}
{{- $signs := and $isNode (or $signer.image $signer.module $signer.token $signer.pinSecret) }}
{{- $socket := "/run/ferry-signer/socket" }}
{{- $env := $signs | empty | ternary list (list (dict "name" "FERRY_VALIDATOR_SIGNER" "value" $socket)) }}
{{- /* A gateway keeps its tokens within this, and a relay its routes. */}}
{{- $memory := list }}
{{- range $kind := list "requests" "limits" }}
{{- if and (has $p.role (list "gateway" "relay")) (dig $kind "memory" "" ($settings.resources | default dict)) }}
{{- $from := dict "resourceFieldRef" (dict "resource" (printf "%s.memory" $kind)) }}
{{- $memory = list (dict "name" "GOMEMLIMIT" "valueFrom" $from) }}
{{- end }}
{{- end }}
{{- $keys := printf "/etc/ferry/keys/processes/%s" $p.name }}
{{- $role := printf "%s\napp.kubernetes.io/component: %s" (include "ferry.release" $) $p.role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $p.object }}
  labels: {{- $role | nindent 4 }}
spec:
  replicas: 1
  # Each would otherwise replace its pod at once. deploy/helm/roll takes them in turn.
  updateStrategy: { type: OnDelete }
  serviceName: {{ $p.object }}
  selector:
    matchLabels:
      {{- $role | nindent 6 }}
      ferry/process: {{ $p.object }}
  template:
    metadata:
      labels:
        {{- $role | nindent 8 }}
        ferry/process: {{ $p.object }}
        {{- $services := dict }}
        {{- range $p.listens }}{{ range .addresses }}{{ $_ := set $services .service true }}{{ end }}{{ end }}
        {{- range $service, $_ := $services }}
        ferry.service/{{ $service }}: "true"
        {{- end }}
      annotations:
        ferry/network: {{ $.Values.digest | quote }}
        prometheus.io/scrape: "true"
        prometheus.io/port: "9400"
    spec:
      {{- with $settings.serviceAccountName }}
      serviceAccountName: {{ . | quote }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $settings.nodeSelector }}
      tolerations: {{ toJson $settings.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      {{- if $isNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: {{ fromYaml $role | toJson }} }
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: {{ $.Values.spreadOver | quote }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: {{ fromYaml $role | toJson }} }
      initContainers:
        - name: unpack
          image: {{ $.Values.image | quote }}
          args: [kubernetes, unpack, /etc/ferry/files/files]
          resources: {{ toJson $settings.resources }}
          {{- include "ferry.confined" $ | nindent 10 }}
          volumeMounts:
            - { name: state, mountPath: /var/lib/ferry, subPath: network }
            - { name: files, mountPath: /etc/ferry/files, readOnly: true }
      containers:
        - name: ferry
          image: {{ $.Values.image | quote }}
          args:
            - {{ $p.role }}
            - {{ $p.name | quote }}
            - --json
            - --keys=/etc/ferry/keys
            - --data=/srv/ferry
            - --metrics=:9400
            {{- range $p.listens }}
            - --{{ .flag }}=:{{ .port }}
            {{- end }}
            {{- range $settings.args }}
            - {{ . | quote }}
            {{- end }}
          env: {{ concat $proxy $env $memory $settings.env | toJson }}
          envFrom: {{ toJson $settings.envFrom }}
          ports:
            - { name: metrics, containerPort: 9400 }
            {{- range $p.listens }}
            - { name: {{ .name }}, containerPort: {{ .port }} }
            {{- end }}
          livenessProbe: { httpGet: { path: /healthz, port: metrics }, timeoutSeconds: 10, failureThreshold: 6 }
          {{- if ne $p.role "relay" }}
          {{- /* A relay's readiness depends on other members, and nothing is routed to it. */}}
          readinessProbe: { httpGet: { path: /readyz, port: metrics }, timeoutSeconds: 2, periodSeconds: 2 }
          {{- end }}
          resources: {{ toJson $settings.resources }}
          {{- include "ferry.confined" $ | nindent 10 }}
          volumeMounts:
            - { name: state, mountPath: /var/lib/ferry, subPath: network }
            - { name: keys, mountPath: {{ $keys }}, readOnly: true }
            {{- if $isNode }}
            - { name: validators, mountPath: {{ $keys }}/validators, readOnly: true }
            - { name: state, mountPath: {{ $keys }}/state, subPath: node }
            - { name: data, mountPath: /srv/ferry }
            {{- end }}
            {{- range $settings.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
        {{- if $signs }}
            - { name: signer, mountPath: {{ dir $socket }} }
        - name: signer
          image: {{ required "signer.image is not set" $signer.image | quote }}
          args: [serve]
          env:
            - { name: FERRY_SIGNER_MODULE, value: {{ required "signer.module is not set" $signer.module | quote }} }
            - name: FERRY_SIGNER_TOKEN
              value: {{ required "signer.token is not set" $signer.token | replace "{node}" $p.object | quote }}
            - { name: FERRY_SIGNER_PIN_FILE, value: /etc/ferry-signer/pin }
            - { name: FERRY_SIGNER_STATE, value: /var/lib/ferry-signer }
            - { name: FERRY_SIGNER_SOCKET, value: {{ $socket }} }
            {{- range $signer.env }}
            - {{ toJson . }}
            {{- end }}
          resources: {{ toJson $signer.resources }}
          {{- include "ferry.confined" $ | nindent 10 }}
          volumeMounts:
            - { name: signer, mountPath: {{ dir $socket }} }
            - { name: state, mountPath: /var/lib/ferry-signer, subPath: signer }
            - { name: pin, mountPath: /etc/ferry-signer, readOnly: true }
            {{- range $signer.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
        {{- end }}
      volumes:
        {{- if $signs }}
        - { name: signer, emptyDir: {} }
        - name: pin
          secret:
            secretName: {{ required "signer.pinSecret is not set" $signer.pinSecret | replace "{node}" $p.object | quote }}
            defaultMode: 288
        {{- end }}
        {{- range $settings.volumes }}
        - {{ toJson . }}
        {{- end }}
        - { name: files, configMap: { name: {{ $.Release.Name }}-files } }
        - { name: keys, secret: { secretName: {{ $p.object }}, defaultMode: 288 } }
        {{- if $isNode }}
        - { name: validators, secret: { secretName: {{ $p.object }}-validators, defaultMode: 288 } }
        {{- end }}
  volumeClaimTemplates:
    {{- include "ferry.claim" (dict "name" "state" "volume" $settings.state) | nindent 4 }}
    {{- if $isNode }}
    {{- include "ferry.claim" (dict "name" "data" "volume" $settings.data) | nindent 4 }}
    {{- end }}
{{- end }}

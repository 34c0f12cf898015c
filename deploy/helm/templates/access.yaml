# A pod reads its machine's zone and address, and whether its StatefulSet still wants it.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
{{- $name := printf "%s-%s" .Release.Namespace .Release.Name }}
{{- range $kind, $what := dict "ClusterRole" (list "" "nodes") "Role" (list "apps" "statefulsets") }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata:
  name: {{ $name }}
rules:
  - {apiGroups: [{{ first $what | quote }}], resources: [{{ last $what }}], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $.Release.Name }}, namespace: {{ $.Release.Namespace }}}
{{- end }}

{{- $labels := include "ironfield.labels" . | fromYaml | toJson }}
# For the matchmaker. Any node answers any request.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-api
  labels: {{ $labels }}
spec:
  selector: {{ $labels }}
  ports: [{name: api, port: 7000}]
---
# Gives each pod a name, which it needs before it can become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{ $labels }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports: [{name: api, port: 7000}]

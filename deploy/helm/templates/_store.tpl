{{- define "ironfield.storeUrl" -}}
ironfield://{{ .Release.Name }}-store-0.{{ .Release.Name }}-store.{{ .Release.Namespace }}.svc:7004
{{- end }}

{{/* The store that the cells share. Its labels keep it out of the nodes' Services. */}}
{{- define "ironfield.store" }}
{{- $own := .Values.store }}
{{- $name := print .Release.Name "-store" }}
{{- $labels := dict "app.kubernetes.io/name" "ironfield-store" "app.kubernetes.io/instance" .Release.Name | toJson }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports: [{name: store, port: 7004}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  serviceName: {{ $name }}
  replicas: 1
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      hostNetwork: {{ $own.hostNetwork | default false }}
      enableServiceLinks: false
      serviceAccountName: {{ .Release.Name }}
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson $own.nodeSelector }}
      tolerations: {{ toJson $own.tolerations }}
      securityContext:
        runAsUser: 7000
        runAsGroup: 7000
        fsGroup: 7000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: ironfield
          image: {{ quote .Values.image }}
          command: [ironfield, store]
          args:
            - --listen=0.0.0.0:7004
            - --keys=/etc/ironfield/keys
            - --data=/var/lib/ironfield/store
            - --log-format=json
          ports:
            - {name: store, containerPort: 7004}
          readinessProbe:
            tcpSocket: {port: 7004}
            periodSeconds: 2
          resources: {{ toJson $own.resources }}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: keys, mountPath: /etc/ironfield/keys, readOnly: true}
            - {name: data, mountPath: /var/lib/ironfield}
      volumes:
        - {name: keys, secret: {secretName: {{ quote .Values.keysSecret }}, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $own.storage }}}
{{- end }}

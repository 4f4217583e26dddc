# An application with a gateway beside it. Copy the gateway and its volumes into your own pods.

apiVersion: apps/v1
kind: Deployment
metadata:
  name: shop
spec:
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: shop}
  template:
    metadata:
      labels: {app.kubernetes.io/name: shop}
    spec:
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: gateway
          image: baton:latest
          restartPolicy: Always # makes it a sidecar, which starts before the application and stops after it
          args:
            - gateway
            - --addr=baton:7000
            - --listen=127.0.0.1:6379
            - --http-listen=:8379
            - --users-file=/etc/baton/users
            - --tls-ca=/etc/baton/baton.pem
            - --tls-server-name=baton
            # Only the HTTP port can be reached from outside the pod, and that one then takes nothing but TLS.
            - --tls-cert=/etc/baton/gateway.pem
            - --tls-key=/etc/baton/gateway.key
            - --allow-plaintext # for the application, on loopback
            # With a supervisor, the application's connections outlive a crash of the gateway. But if the container
            # runs out of memory, Kubernetes kills both, unless the kubelet has singleProcessOOMKill.
            - --supervise
            - --handover=/run/baton-gateway/handover
            - --workers=1
            - --log-format=json
          ports:
            - {name: gateway-http, containerPort: 8379}
          # Neither probe depends on the cluster, so the application can start and run while that is stopped.
          startupProbe:
            httpGet: {path: /healthz, port: gateway-http, scheme: HTTPS}
            periodSeconds: 1
            failureThreshold: 30
          livenessProbe:
            httpGet: {path: /healthz, port: gateway-http, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: {cpu: 250m, memory: 320Mi}
            limits: {memory: 320Mi} # the gateway fits its buffers and connections to this
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/baton, readOnly: true}
            - {name: handover, mountPath: /run/baton-gateway}
      containers:
        - name: application
          image: shop:latest
          env:
            - {name: REDIS_PASSWORD, valueFrom: {secretKeyRef: {name: shop, key: password}}}
            - {name: REDIS_URL, value: "redis://shop:$(REDIS_PASSWORD)@127.0.0.1:6379"}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
      volumes:
        - {name: handover, emptyDir: {medium: Memory}}
        - name: credentials
          secret:
            secretName: shop
            defaultMode: 0440
            items:
              - {key: users, path: users}
              - {key: baton.pem, path: baton.pem}
              - {key: gateway.pem, path: gateway.pem}
              - {key: gateway.key, path: gateway.key}

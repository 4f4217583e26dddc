# A Baton cluster of four nodes. docs/kubernetes.md has the steps, and the Secret that it needs.

apiVersion: v1
kind: Service
metadata:
  name: baton
spec:
  clusterIP: None
  # Nodes find each other by this name, and none is ready until they have.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: baton}
  ports:
    - {name: clients, port: 7000}
    - {name: http, port: 9000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: baton
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: baton}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: baton
spec:
  serviceName: baton
  replicas: 4
  # No node is ready without a majority, so a stopped cluster could never start one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: baton}
  template:
    metadata:
      labels: {app.kubernetes.io/name: baton}
    spec:
      automountServiceAccountToken: false
      # Else another Service whose name starts with "baton" would set variables that look like settings.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30 # a node hands its roles over, and gives up after 10 s
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: baton}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: baton}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: baton:latest
          args:
            - serve
            - --dir=/data/node
            - --name=$(POD_NAME)
            - --machine=$(MACHINE)
            - --zone=$(ZONE)
            - --listen=:7000
            - --advertise=[$(POD_IP)]:7000
            - --join=baton:7000
            - --users-file=/etc/baton/users
            - --secret-file=/etc/baton/secret
            - --tls-cert=/etc/baton/baton.pem
            - --tls-key=/etc/baton/baton.key
            - --tls-ca= # no certificate can name the pods' addresses, so peers rely on the secret, and ignore BATON_TLS_CA
            - --workers=2 # as many as the cores that it requests, where the default would count the machine's
            - --log-format=json
          env:
            - {name: BATON_PASSWORD_FILE, value: /etc/baton/password} # also for commands run with kubectl exec
            - {name: BATON_TLS_CA, value: /etc/baton/baton.pem} # only for those
            - {name: BATON_TLS_SERVER_NAME, value: baton}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # This is empty unless Kubernetes copies a machine's zone to its pods.
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports:
            - {name: clients, containerPort: 7000}
            - {name: peers, containerPort: 8000}
            - {name: http, containerPort: 9000}
          # A node is alive while it loads its folder or waits for the others, however long that takes.
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 6
          # It is ready once it votes and its copies have caught up, so the next one may then be stopped.
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi} # none on processor time, since a throttled node is failed over as slow
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /etc/baton, readOnly: true}
            - {name: scratch, mountPath: /tmp} # for an import that is run with kubectl exec
      volumes:
        - name: scratch
          emptyDir: {}
        - name: credentials
          secret: {secretName: baton, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}

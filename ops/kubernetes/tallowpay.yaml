# Three hosts for topology.yaml. They need the Secret 'tallowpay'. See docs/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: tallowpay-hosts
spec:
  clusterIP: None
  # A pod becomes ready only after the others have reached it by its name.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tallowpay}
  ports:
    - {name: join, port: 7400}
    - {name: probes, port: 7401}
---
apiVersion: v1
kind: Service
metadata:
  name: tallowpay
spec:
  selector: {app.kubernetes.io/name: tallowpay}
  ports:
    - {name: https, port: 443, targetPort: https}
---
# Only the gateways' port is open to all. The admin ports have no TLS and ask for no token.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: tallowpay
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: tallowpay}
  policyTypes: [Ingress]
  ingress:
    - ports:
        - {port: https}
    - from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: tallowpay}
        # Add a namespaceSelector to this entry if Prometheus runs in another namespace.
        - podSelector:
            matchLabels: {app.kubernetes.io/name: prometheus}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tallowpay
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tallowpay}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tallowpay
spec:
  serviceName: tallowpay-hosts
  replicas: 3
  # No pod becomes ready alone.
  podManagementPolicy: Parallel
  # With Parallel, a rolling update may delete a pod while another is down, and it ignores the disruption budget.
  # So upgrade by evicting the pods, as docs/containers.md says.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: tallowpay}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tallowpay}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The tiers drain one after another, and a request may wait 30 s.
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tallowpay}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # Make this DoNotSchedule if your machines are in three zones.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tallowpay}
      containers:
        - name: host
          image: tallowpay:0.6.0
          args:
            - host
            - --dir=/var/lib/tallowpay/cluster
            - --secrets=/run/secrets/tallowpay
            - --join=tallowpay-hosts
            - --name=$(POD_NAME)
            - --listen=$(POD_IP)
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports:
            - {name: join, containerPort: 7400}
            - {name: probes, containerPort: 7401}
            - {name: https, containerPort: 7500}
          readinessProbe:
            httpGet: {path: /readyz, port: probes}
            periodSeconds: 2
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /livez, port: probes}
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            # Time for the Service to stop sending new connections.
            preStop: {exec: {command: [sleep, "5"]}}
          resources:
            # A CPU limit would freeze all the pod's nodes at once, several times a second.
            requests: {cpu: "2", memory: 5Gi}
            limits: {memory: 5Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tallowpay}
            # With a subPath, renewed certificates would never arrive.
            - {name: secrets, mountPath: /run/secrets/tallowpay, readOnly: true}
            # Only for commands that you run in the pod, such as backup.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: secrets
          secret: {secretName: tallowpay}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}

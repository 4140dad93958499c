# Three zones with one node each, in the namespace "rondo". docs/kubernetes.md has the steps and what to change.
apiVersion: v1
kind: Service
metadata: {name: rondo, namespace: rondo}
spec:
  clusterIP: None
  # Nodes must find each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: rondo}
  ports:
    - {name: cql, port: 9042}
    - {name: peer, port: 7000}
    - {name: https, port: 9180}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: rondo, namespace: rondo}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: rondo}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: rondo, namespace: rondo}
data:
  node.yaml: |
    data_directory: /var/lib/rondo/data
    tls_directory: /etc/rondo-tls
    seeds:
      - rondo-z1-0.rondo.rondo.svc.cluster.local
      - rondo-z2-0.rondo.rondo.svc.cluster.local
      - rondo-z3-0.rondo.rondo.svc.cluster.local
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: rondo-z1, namespace: rondo}
spec:
  serviceName: rondo
  replicas: 1
  podManagementPolicy: Parallel
  # Automatic updates would restart all three zones at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: rondo, zone: z1}
  template:
    metadata:
      labels: {app: rondo, zone: z1}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: z1}
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: rondo
          image: localhost/rondo
          imagePullPolicy: IfNotPresent
          args: [node, --config, /etc/rondo/node.yaml, --zone, z1, --address, $(POD_IP)]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          resources:
            limits: {cpu: "4", memory: 16Gi}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          readinessProbe:
            httpGet: {path: /health, port: 9180, scheme: HTTPS}
            periodSeconds: 2
            successThreshold: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/rondo}
            - {name: config, mountPath: /etc/rondo}
            - {name: tls, mountPath: /etc/rondo-tls}
            - {name: disk-marker, mountPath: /dev/shm}
      volumes:
        - {name: config, configMap: {name: rondo}}
        - {name: tls, secret: {secretName: rondo-tls}}
        - {name: disk-marker, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: rondo-z2, namespace: rondo}
spec:
  serviceName: rondo
  replicas: 1
  podManagementPolicy: Parallel
  # Automatic updates would restart all three zones at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: rondo, zone: z2}
  template:
    metadata:
      labels: {app: rondo, zone: z2}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: z2}
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: rondo
          image: localhost/rondo
          imagePullPolicy: IfNotPresent
          args: [node, --config, /etc/rondo/node.yaml, --zone, z2, --address, $(POD_IP)]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          resources:
            limits: {cpu: "4", memory: 16Gi}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          readinessProbe:
            httpGet: {path: /health, port: 9180, scheme: HTTPS}
            periodSeconds: 2
            successThreshold: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/rondo}
            - {name: config, mountPath: /etc/rondo}
            - {name: tls, mountPath: /etc/rondo-tls}
            - {name: disk-marker, mountPath: /dev/shm}
      volumes:
        - {name: config, configMap: {name: rondo}}
        - {name: tls, secret: {secretName: rondo-tls}}
        - {name: disk-marker, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: rondo-z3, namespace: rondo}
spec:
  serviceName: rondo
  replicas: 1
  podManagementPolicy: Parallel
  # Automatic updates would restart all three zones at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: rondo, zone: z3}
  template:
    metadata:
      labels: {app: rondo, zone: z3}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: z3}
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: rondo
          image: localhost/rondo
          imagePullPolicy: IfNotPresent
          args: [node, --config, /etc/rondo/node.yaml, --zone, z3, --address, $(POD_IP)]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          resources:
            limits: {cpu: "4", memory: 16Gi}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          readinessProbe:
            httpGet: {path: /health, port: 9180, scheme: HTTPS}
            periodSeconds: 2
            successThreshold: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/rondo}
            - {name: config, mountPath: /etc/rondo}
            - {name: tls, mountPath: /etc/rondo-tls}
            - {name: disk-marker, mountPath: /dev/shm}
      volumes:
        - {name: config, configMap: {name: rondo}}
        - {name: tls, secret: {secretName: rondo-tls}}
        - {name: disk-marker, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}

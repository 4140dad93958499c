# Copy to /etc/rondo/node.yaml. docs/configuration.md lists every key.
address: 192.0.2.1
zone: z1
data_directory: /var/lib/rondo
seeds: [192.0.2.1, 192.0.2.2, 192.0.2.3]
tls_directory: /etc/rondo/tls

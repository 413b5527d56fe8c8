# Each pod is a host. Add .NAMESPACE.svc to the addresses if Prometheus runs in another namespace.
name: kubernetes
gateway: 3
pricing: 3
ledger: 3
store: 3
base_port: 7500
same_gateway_port: true
public_admin: true
# Before real use, name a bucket here: without one there is no continuous backup. See docs/archive.md.
archive: none
hosts:
  tallowpay-0: tallowpay-0.tallowpay-hosts
  tallowpay-1: tallowpay-1.tallowpay-hosts
  tallowpay-2: tallowpay-2.tallowpay-hosts

# Coordinators behind NAT could not start

- **Found by:** a tester who did not write the code.
- **How it showed:** With public IP addresses in their URLs, all exited with `cannot listen on supervisor_url`.
- **Cause:** etcd and the supervisor bound the advertised address, which was on no interface.
- **Fix:** They bind all interfaces unless the machine has that address. A coordinator then reaches its own member
  on loopback, since not every NAT routes the public address back. Always binding all interfaces was rejected: it
  would expose ports that an operator put on a private interface. Three more `listen` settings would have left the
  default broken.
- **Cost:** None; the ports use mutual TLS.
- **Test:**
  `tests/replication/test_environment.py::test_member_behind_nat_serves_without_connecting_to_its_public_address`

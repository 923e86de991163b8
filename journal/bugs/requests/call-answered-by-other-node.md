# A node answered calls that were meant for another

- **Found by** tester 19, with a host name that resolved to another node's address.
- **Symptom.** One site acknowledged saves alone, and they were lost with its disks.
- **Cause.** All nodes have certificates of one name, and a request named only its sender.
- **Fix.** The header names the recipient, and any other node refuses it. The caller treats that like a refused connection, logs it once, and closes its connections to that address, so that a corrected name takes effect.
- **Cost.** The recipient's name in each request. One TLS handshake a second while the address is wrong.
- **Tests.** `node_acknowledges_no_save_in_place_of_another_site` and `call_after_close_connections_connects_again`.

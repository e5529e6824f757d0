# A relayed loopback handshake

On loopback, connections use no TLS, and the handshake's HMAC covered only the roles and nonces. A local process that listened on the
port of a stopped node could forward the handshake to a running one, and then read and write the plaintext, secret keys included.
Three transport tests did exactly that with a TCP proxy, and expected it to work.

| Option | Result |
|---|---|
| TLS on loopback by default | Removes our own handshake. Not chosen, because every internal message of the default cluster would pay [the cost of TLS](rpc-transport.md). Its effect on the main mix was not measured. |
| Unix sockets | Nodes are known by `host:port` in stored state, so this needs a second address for each node. Not built. |
| Both socket addresses in the HMAC | Chosen. No cost per message. |

A relay must hold both connections at once, because each proof covers the other side's nonce, and one network namespace never has two
connections with the same pair of addresses. A process that spans two namespaces with nodes of one cluster could still arrange that;
such a setup is a tunnel, and needs `encrypt-loopback`. With TLS the addresses are left out, so that NAT and tunnels work.

The proof changed, so the wire format is at version 2. Accepting the old proof would have let the relay ask for it.

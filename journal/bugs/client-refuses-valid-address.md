# The Java and Python clients refused addresses and keys that nodes accept

**Found by** an independent tester (a model), on reports. Another, on the libraries, found the underscore.

**Symptom.** Java could not connect to an IPv6 literal or a host with an underscore, and read only PKCS #8 keys of RSA or ECDSA. Both dialled a configured HTTP proxy, and failed with TLS on a final dot.

**Cause.** gRPC's resolvers parse an address as a URI, and use proxies. The JDK refuses such names in a certificate's check.

**Fix.** Java has its own resolver and reads the key itself. For the names that the JDK refuses, it compares the certificate's names after the JDK has checked the chain. It also reads the files for each connection, as Python does. Python names the scheme and disables proxies.

**Tests.** Scenarios `client-host-names` and `python-dials-http-proxy`. Conformance: `Addresses` and `KeyFormats`.

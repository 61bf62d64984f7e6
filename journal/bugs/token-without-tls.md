# The Go and Python clients sent a token without TLS, and Python trusted the system's authorities

**Found by** independent testers (models), on access control and on the clients.

**How it showed.** With a token and no CA file, both clients sent the token to any plaintext gRPC server at the endpoint. With an empty `ca_file`, the Python client sent it to a server that only the system's trust store vouched for.

**Cause.** Only the files turned TLS on. gRPC takes empty root certificates for its default ones.

**Fix.** Both refuse a token without TLS, as Java does. Python passes gRPC only the certificates that it has found in the file and parsed, and fails if there is none. It checks `certificate_file` too, and the command line refuses an empty `--token-file`.

**Cost.** A program that passes a token to a deployment without TLS, which ignored it, must omit it.

**Test.** `TestTokenRequiresTLS`, and the conformance case `InvalidAuthority` for all three clients.

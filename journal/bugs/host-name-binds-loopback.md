# A node bound the loopback address of its own host name

**Symptom.** Debian maps a machine's name to 127.0.1.1. A deployment from `init --primary-hosts NAMES` started without an error, and no node reached another.

**Fix.** With TLS, such an endpoint binds all interfaces, unless every node's name resolves to loopback. Without TLS, that could expose the data on a public interface, so the node only warns and names the field to set.

**Test.** The scenario `host-name-binds-loopback`, which fails on cf0baf1d.

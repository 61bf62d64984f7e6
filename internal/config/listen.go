package config

import (
	"log/slog"
	"net"
	"slices"
)

// SelectBindAddress returns the address to bind for the endpoint with the fields NAME_address and NAME_listen_address.
//
// Debian maps a machine's own name to 127.0.1.1, which no other machine can reach. With TLS, every caller is
// authenticated, so such an endpoint binds all interfaces. Without TLS, only the operator may widen it.
func (c *Config) SelectBindAddress(name, address, listenAddress string, logger *slog.Logger) string {
	if listenAddress != address || !isLoopbackAlias(address) || c.isSharedMachine() {
		return listenAddress
	}
	logger = logger.With("address", address, "field", name+"_listen_address")
	if !c.UsesTLS() {
		logger.Warn("the host name resolves to a loopback address, which other machines cannot reach; set the field, or correct /etc/hosts")
		return listenAddress
	}
	logger.Warn("the host name resolves to a loopback address, so the port is bound on all interfaces; set the field to select one")
	_, port, _ := net.SplitHostPort(address) // The address has been validated.
	return net.JoinHostPort("", port)
}

// isSharedMachine reports whether the deployment has several nodes, and all of them are on this machine's loopback interface.
func (c *Config) isSharedMachine() bool {
	return len(c.Nodes) > 1 && !slices.ContainsFunc(c.Nodes, func(node Node) bool {
		host, _ := parseHost(node.PeerAddress) // The address has been validated.
		return !IsLoopback(host) && !isLoopbackAlias(node.PeerAddress)
	})
}

// isLoopbackAlias reports whether the host of address is a name other than localhost that resolves to a loopback address.
func isLoopbackAlias(address string) bool {
	host, err := parseHost(address)
	if err != nil || IsLoopback(host) {
		return false
	}
	resolved, _ := net.LookupIP(host) // Binding or dialing reports a failed lookup.
	return slices.ContainsFunc(resolved, net.IP.IsLoopback)
}

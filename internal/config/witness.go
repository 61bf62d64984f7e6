package config

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Witness is the process in a third location that decides with either site which one is the primary.
// The nodes use it as an initial value: `plimsoll witness add` and `remove` change a running deployment.
type Witness struct {
	// The host:port addresses that others dial.
	PeerAddress string `toml:"peer_address"`
	HTTPAddress string `toml:"http_address"`
	// SitePeerAddresses replaces PeerAddress for the sites that it names.
	SitePeerAddresses map[string]string `toml:"site_peer_addresses"`

	// The addresses to bind. Load sets an omitted one to the dialed address.
	PeerListenAddress string `toml:"peer_listen_address"`
	HTTPListenAddress string `toml:"http_listen_address"`

	DataDirectory string `toml:"data_directory"`
}

// GetAddress returns where the nodes dial w, or nil if w is nil.
func (w *Witness) GetAddress() *pb.WitnessAddress {
	if w == nil {
		return nil
	}
	address := &pb.WitnessAddress{PeerAddress: w.PeerAddress}
	for _, site := range slices.Sorted(maps.Keys(w.SitePeerAddresses)) {
		override := &pb.WitnessAddress_SiteAddress{Site: site, PeerAddress: w.SitePeerAddresses[site]}
		address.SiteAddresses = append(address.SiteAddresses, override)
	}
	return address
}

func (w *Witness) applyDefaults(resolvePath func(string) string) {
	w.PeerListenAddress = cmp.Or(w.PeerListenAddress, w.PeerAddress)
	w.HTTPListenAddress = cmp.Or(w.HTTPListenAddress, w.HTTPAddress)
	w.DataDirectory = resolvePath(w.DataDirectory)
}

// FindWitness returns the witness, or an error that says how to describe one.
func (c *Config) FindWitness() (*Witness, error) {
	if c.Witness == nil {
		return nil, errors.New("the configuration has no witness: add a [witness] section with peer_address, http_address and " +
			"data_directory, or run `plimsoll local add witness` for a local cluster")
	}
	return c.Witness, nil
}

func (v *validator) checkWitness(c *Config) {
	w := c.Witness
	if w == nil {
		if c.AutoSuspendDelay.Duration != 0 {
			v.reject("auto_suspend_delay", "it needs a [witness] section, because both sites could otherwise accept writes; when upgrading, "+
				"delete the line, and set it again after `plimsoll upgrade finalize` and `plimsoll witness add`")
		}
		if c.AutoFailoverDelay.Duration != 0 {
			v.reject("auto_failover_delay", "it needs a [witness] section, because two sites cannot tell a lost primary from a cut link")
		}
		return
	}
	if len(c.Sites) < 2 {
		v.reject("witness", "a witness decides between two sites, and the configuration has no standby site")
	}
	v.checkEndpoint(c, "the witness", "witness.peer", w.PeerAddress, w.PeerListenAddress)
	v.checkEndpoint(c, "the witness", "witness.http", w.HTTPAddress, w.HTTPListenAddress)
	for _, site := range slices.Sorted(maps.Keys(w.SitePeerAddresses)) {
		_, siteErr := c.FindSite(site)
		if err := cmp.Or(siteErr, checkDialAddress(w.SitePeerAddresses[site])); err != nil {
			v.reject("witness.site_peer_addresses", "%v", err)
		}
	}
	if w.DataDirectory == "" {
		v.reject("witness.data_directory", "missing")
	}
}

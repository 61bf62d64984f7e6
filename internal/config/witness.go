package config

import (
	"cmp"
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

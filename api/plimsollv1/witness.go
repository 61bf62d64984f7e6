package plimsollv1

// GetAddressFrom returns the address at which the nodes of site dial the witness, or "" if address is nil.
func (address *WitnessAddress) GetAddressFrom(site string) string {
	for _, override := range address.GetSiteAddresses() {
		if override.Site == site {
			return override.PeerAddress
		}
	}
	return address.GetPeerAddress()
}

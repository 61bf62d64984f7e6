package wire

import "slices"

// ListExportHolders returns the ExportHolders of both sites.
func (state *SiteState) ListExportHolders() []uint32 {
	return slices.Concat(state.GetExportHolders(), state.GetRemote().GetExportHolders())
}

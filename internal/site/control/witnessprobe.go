package control

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// witnessProber observes the witness for the status. No decision depends on it.
type witnessProber struct {
	// address is the one that the other fields describe.
	address       string
	nextProbeTime time.Duration
	// contactTime is the arrival of report, or the first probe while report is nil.
	contactTime, roundTrip time.Duration
	report                 *wire.WitnessReport
	// connectionLossTime is when the last connection ended. The process that has answered an earlier probe may be gone.
	connectionLossTime time.Duration
}

func (a *Agent) maybeProbeWitness() {
	now := a.env.Now()
	if address := a.state.Witness.GetAddressFrom(a.state.Site); address != a.witness.address {
		a.witness = witnessProber{address: address, contactTime: now}
	}
	if a.witness.address != "" && now >= a.witness.nextProbeTime {
		a.witness.nextProbeTime = now + timing.WitnessProbeInterval
		a.env.Send(kv.WitnessNode, &wire.WitnessProbe{Site: a.state.Site, SendTime: int64(now), InstanceId: a.state.InstanceId})
	}
}

func (p *witnessProber) recordReport(report *wire.WitnessReport, now time.Duration) {
	p.report, p.contactTime, p.roundTrip = report, now, max(now-time.Duration(report.ProbeTime), 0)
}

func (p *witnessProber) recordConnectionLoss(now time.Duration) { p.connectionLossTime = now }

// getWitnessStatus returns nil if the deployment has no witness.
func (a *Agent) getWitnessStatus() *pb.WitnessStatus {
	if a.state.Witness == nil {
		return nil
	}
	status := &pb.WitnessStatus{PeerAddress: a.state.Witness.GetAddressFrom(a.state.Site)}
	if p := &a.witness; p.address == status.PeerAddress {
		silence := a.env.Now() - p.contactTime
		status.Reachable = p.report != nil && silence < timing.WitnessSilenceTimeout && time.Duration(p.report.ProbeTime) >= p.connectionLossTime
		status.SilentMs, status.RoundTripUs = uint64(silence.Milliseconds()), uint64(p.roundTrip.Microseconds())
		status.Build, status.CertificateExpiryUnixMs = p.report.GetBuild(), p.report.GetCertificateExpiryUnixMs()
		if p.report != nil {
			status.BinaryVersion = uint32(wire.ToDeploymentVersion(p.report.BinaryVersion))
		}
		session := p.report.GetSession()
		status.Enrolled = session != 0 && session == a.state.GetArbiterRecord().GetWitnessSession()
	}
	return status
}

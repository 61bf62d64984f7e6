package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// IsWitnessVoting reports whether the witness would decide with the site of the node that reports witness.
func IsWitnessVoting(witness *pb.WitnessStatus) bool {
	return witness.GetReachable() && witness.GetEnrolled()
}

// DescribeWitness returns the witness's address and state, or an empty string if site has no witness.
func DescribeWitness(site *pb.SiteStatus) string {
	witness := site.GetWitness()
	switch {
	case witness == nil:
		return ""
	case !witness.Reachable && witness.Build == "":
		return fmt.Sprintf("%s, silent since this node began to ask, %v ago", witness.PeerAddress, getWitnessSilence(witness))
	case !witness.Reachable:
		return fmt.Sprintf("%s, silent for %v", witness.PeerAddress, getWitnessSilence(witness))
	case !IsWitnessVoting(witness):
		return witness.PeerAddress + ", not enrolled"
	default:
		roundTrip := (time.Duration(witness.RoundTripUs) * time.Microsecond).Round(time.Millisecond)
		return fmt.Sprintf("%s, voting, round trip %v, build %s", witness.PeerAddress, roundTrip, witness.Build)
	}
}

func getWitnessSilence(witness *pb.WitnessStatus) time.Duration {
	return (time.Duration(witness.SilentMs) * time.Millisecond).Round(time.Second)
}

// describeMissingVote returns the clause that states what a witness without a vote means for a working primary, or "".
func describeMissingVote(site *pb.SiteStatus) string {
	if !isPrimary(site) || !DescribeAvailability(site, nil).IsComplete || site.GetLinkSilent() || site.GetOtherSite() == "" {
		return ""
	}
	return fmt.Sprintf("; the site still serves, but without the witness it stops if it loses site %s or the link", site.GetOtherSite())
}

func checkWitnessContact(site *pb.SiteStatus) (predicate, nextStep string) {
	witness := site.GetWitness()
	if witness == nil || witness.Reachable {
		return "", ""
	}
	predicate = fmt.Sprintf("gets no answer from the witness at %s, on node %d", witness.PeerAddress, site.GetNodeId())
	return appendCause(predicate, witness.Refusal) + describeMissingVote(site),
		"repair its network or run `plimsoll witness start`; if its machine is lost, start another and run `plimsoll witness add`"
}

func checkWitnessEnrollment(site *pb.SiteStatus) (predicate, nextStep string) {
	if witness := site.GetWitness(); !witness.GetReachable() || IsWitnessVoting(witness) {
		return "", ""
	}
	predicate = "has a witness that does not vote, because the two sites have not enrolled it since its start" + describeMissingVote(site)
	if site.GetAwaitsRecoveryCut() {
		return predicate, "they do so only after the recovery, which that process cannot confirm: " + wire.FormatOverrideCommand("node recover --force")
	}
	if !isPrimary(site) {
		return predicate, "the primary proposes that only while it is not fenced and reaches the standby; follow that with `plimsoll status`"
	}
	return predicate, "they do so by themselves once both are up and connected; follow that with `plimsoll status`"
}

func checkWitnessVersion(site *pb.SiteStatus) (predicate, nextStep string) {
	supported := site.GetWitness().GetBinaryVersion()
	isNewer := func(node *pb.NodeStatus) bool { return node.GetBinaryVersion() > supported }
	if !site.GetWitness().GetReachable() || supported == 0 || !slices.ContainsFunc(site.GetNodes(), isNewer) {
		return "", ""
	}
	return fmt.Sprintf("has a witness with an older binary, which supports only deployment version %d", supported),
		"stop the witness, install the new binary and run `plimsoll witness start`"
}

func checkWitnessCertificate(site *pb.SiteStatus) (predicate, nextStep string) {
	expiryMs := site.GetWitness().GetCertificateExpiryUnixMs()
	if expiryMs == 0 || time.Until(time.UnixMilli(expiryMs)) >= CertificateWarningPeriod {
		return "", ""
	}
	return "has a witness whose certificate is valid only until " + formatExpiry(expiryMs), renewalStep
}

// CheckConfiguredWitness returns a warning if the witness in the configuration file, which may be nil, is not that of site.
func CheckConfiguredWitness(site *pb.SiteStatus, configured *pb.WitnessAddress) []Finding {
	expected, actual := configured.GetAddressFrom(site.GetSite()), site.GetWitness().GetPeerAddress()
	if !isPrimary(site) || !site.GetAvailable() || expected == actual {
		return nil
	}
	message := fmt.Sprintf("the witness of site %s is %s, and that of the configuration file is %s",
		site.GetSite(), cmp.Or(actual, "none"), cmp.Or(expected, "none"))
	return []Finding{{Kind{"witness_differs", Warning}, site.GetSite(), message,
		"correct the file, or apply it with `plimsoll witness add` or `plimsoll witness remove`"}}
}

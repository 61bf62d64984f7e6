package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// CertificateWarningPeriod is how long before its expiry a certificate is reported.
const CertificateWarningPeriod = 30 * 24 * time.Hour

const (
	renewalStep  = "run `plimsoll cert renew`, and copy each .pem file to its holder"
	rotationStep = "start with `plimsoll cert rotate-ca`, and follow \"Replacing certificates\" in the manual"
)

// A node without a valid chain keeps its connections, but can open or accept no other.
func checkExpiredCertificates(site *pb.SiteStatus) (predicate, nextStep string) {
	return describeCertificates(site, func(c *pb.ExpiringCertificate) bool { return c.HasExpired && c.Kind != pb.ExpiringCertificate_CLIENT })
}

func checkCredentialsFiles(site *pb.SiteStatus) (predicate, nextStep string) {
	var names []string
	var nodes []uint32
	for _, node := range site.GetNodes() {
		if invalid := node.GetInvalidCredentialsFiles(); len(invalid) > 0 {
			names, nodes = append(names, invalid...), append(nodes, node.GetId())
		}
	}
	if len(nodes) == 0 {
		return "", ""
	}
	slices.Sort(names)
	return fmt.Sprintf("refuses the callers that depend on an invalid or unreadable %s, on node %s", strings.Join(slices.Compact(names), " or "), FormatIDs(nodes)),
		"copy the file to the node again, check its owner and mode, and repeat `plimsoll status`"
}

// newExpiryCheck returns a check of the certificates of kind that checkExpiredCertificates does not report.
func newExpiryCheck(kind pb.ExpiringCertificate_Kind) func(*pb.SiteStatus) (string, string) {
	return func(site *pb.SiteStatus) (string, string) {
		return describeCertificates(site, func(c *pb.ExpiringCertificate) bool {
			return c.Kind == kind && (!c.HasExpired || kind == pb.ExpiringCertificate_CLIENT)
		})
	}
}

// describeCertificates names the matching certificate that expires first, and all nodes that have a matching one.
func describeCertificates(site *pb.SiteStatus, matches func(*pb.ExpiringCertificate) bool) (predicate, nextStep string) {
	var first *pb.ExpiringCertificate
	var nodes []uint32
	for _, node := range site.GetNodes() {
		for _, certificate := range node.GetExpiringCertificates() {
			if !matches(certificate) {
				continue
			}
			if nodes = append(nodes, node.GetId()); first == nil || certificate.ExpiryUnixMs < first.ExpiryUnixMs {
				first = certificate
			}
		}
	}
	if first == nil {
		return "", ""
	}
	subject, verb, nextStep := "has a certificate", "expires", renewalStep
	if first.Kind == pb.ExpiringCertificate_AUTHORITY {
		subject, nextStep = "depends on a certificate authority", rotationStep
	} else if first.ClientName != "" {
		subject = fmt.Sprintf("has served client %q with a certificate", first.ClientName)
	}
	if first.HasExpired {
		verb = "expired"
	}
	expiry := formatExpiry(first.ExpiryUnixMs)
	return fmt.Sprintf("%s that %s at %s, on node %s", subject, verb, expiry, FormatIDs(slices.Compact(nodes))), nextStep
}

func formatExpiry(unixMs int64) string {
	return time.UnixMilli(unixMs).UTC().Format("2006-01-02 15:04 MST")
}

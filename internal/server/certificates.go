package server

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
)

const certificateCheckInterval = 2 * time.Second

// announceExpiringCertificates updates pb.NodeStatus.ExpiringCertificates and InvalidCredentialsFiles on every node of the site.
func (s *server) announceExpiringCertificates() {
	var expiring []*pb.ExpiringCertificate
	checkExpiry := func(kind pb.ExpiringCertificate_Kind, clientName string, expiry time.Time) {
		if remaining := time.Until(expiry); remaining < health.CertificateWarningPeriod {
			expiring = append(expiring, &pb.ExpiringCertificate{Kind: kind, ClientName: clientName, ExpiryUnixMs: expiry.UnixMilli(), HasExpired: remaining < 0})
		}
	}
	leaf, issuers := s.credentials.GetChainExpiries()
	checkExpiry(pb.ExpiringCertificate_AUTHORITY, "", issuers)
	checkExpiry(pb.ExpiringCertificate_NODE, "", leaf)
	if client, found := s.credentials.FindFirstClientExpiry(); found {
		checkExpiry(pb.ExpiringCertificate_CLIENT, client.Name, client.Expiry)
	}
	invalidFiles, _ := s.credentials.ListInvalidFiles()
	s.runtime.GetLoop(actor.Agent).Post(func() {
		s.node.Agent.SetExpiringCertificates(expiring)
		s.node.Agent.SetInvalidCredentialsFiles(invalidFiles)
	})
}

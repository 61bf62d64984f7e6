package health

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestAuthorityIsAWarningUntilItHasExpired(t *testing.T) {
	for kind, hasExpired := range map[Kind]bool{{"expiring_authority", Warning}: false, {"expired_certificate", Problem}: true} {
		expectFinding(t, kind, "at 1970-01-02 00:00 UTC, on node 1", func(s *pb.SiteStatus) {
			s.Nodes[0].ExpiringCertificates = []*pb.ExpiringCertificate{{Kind: pb.ExpiringCertificate_AUTHORITY, ExpiryUnixMs: 86_400_000, HasExpired: hasExpired}}
		})
	}
}

func TestInvalidCredentialsFileIsAProblem(t *testing.T) {
	expectFinding(t, Kind{"invalid_credentials_file", Problem}, "tokens.json, on node 1", func(s *pb.SiteStatus) {
		s.Nodes[0].InvalidCredentialsFiles = []string{"tokens.json"}
	})
}

package cli

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

func TestPointFlagAcceptsOnlyUnambiguousPoints(t *testing.T) {
	const instant = "2027-01-08T09:30:00Z"
	for text, expected := range map[string]string{
		instant: instant, "2027-01-08t09:30z": instant, " 2027-01-08 09:30:00.000 UTC": instant, "2027-01-08 17:30 +08:00": instant,
		"2027-01-08 17:30:00+0800": instant, "2027-01-08 04:30-05": instant, "Timestamp:65537": "timestamp:65537",
		"": "", "10m": "", "2027-01-08 09:30:00": "", "1799400600": "", "timestamp:0": "", "0001-01-01T00:00:00Z": "",
		"300.0": "timestamp:19660800", "timestamp:1.65535": "timestamp:131071", "17179869484.1": "timestamp:1125899926503425",
		"1799400600.5": "", "timestamp:1799400600.5": "timestamp:117925517721605",
		"timestamp:65537@2027-01-08T09:30:00Z": "timestamp:65537", "65537@2027-01-08 09:30Z": "timestamp:65537", "timestamp:65537@": "", "timestamp:65537@10m": "",
		"0.0": "", "300.": "", ".5": "", "300.65536": "", "300.-1": "", "1.2.3": "", "281474976710657.0": "",
	} {
		flag := pointFlag{new(changelog.Point)}
		if err := flag.Set(text); flag.String() != expected || (err != nil) != (expected == "") {
			t.Errorf("Set(%q) gave %q and error %v, expected %q", text, flag, err, expected)
		}
	}
}

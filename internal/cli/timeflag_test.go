package cli

import (
	"testing"
	"time"
)

func TestTimeFlagAcceptsUnambiguousTimes(t *testing.T) {
	var actual time.Time
	flag, expected := timeFlag{&actual}, time.Date(2027, 1, 8, 9, 30, 0, 0, time.UTC)
	for _, text := range []string{"2027-01-08T09:30:00Z", "2027-01-08t09:30z", " 2027-01-08 17:30:00.000+08:00", "2027-01-08 17:30:00 +0800", "2027-01-08 09:30:00 UTC"} {
		if err := flag.Set(text); err != nil || !actual.Equal(expected) {
			t.Errorf("%q is %v with the error %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"36h", "-36h", "36h ago", "1d12h", "36.0h"} {
		if err := flag.Set(text); err != nil || time.Since(actual).Round(time.Hour) != 36*time.Hour {
			t.Errorf("%q is %v with the error %v, expected 36 hours before now", text, actual, err)
		}
	}
	for _, text := range []string{"", "09:30", "2027-01-08 09:30:00", "01/08/2027", "2020-01-1T09:30:00Z", "2027-01-2 13:00Z", "+5m"} {
		if flag.Set(text) == nil {
			t.Errorf("%q is accepted as %v", text, actual)
		}
	}
}

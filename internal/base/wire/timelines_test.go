package wire

import "testing"

func TestStandbyShardForksAtTheLowestForkThatItHasMissed(t *testing.T) {
	state := &SiteState{
		Mode:      &Mode{Role: Role_ROLE_STANDBY, Timeline: 3, ForkTimestamp: 20},
		Timelines: []*Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 10}, {Id: 3, ForkTimestamp: 20}},
	}
	for timeline, expected := range map[uint64]uint64{1: 10, 2: 20, 3: 20, 9: 20} {
		if actual := state.GetModeAfter(timeline).ForkTimestamp; actual != expected {
			t.Errorf("a shard on timeline %d forks at %d, expected %d", timeline, actual, expected)
		}
	}
}

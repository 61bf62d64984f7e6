package sim

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// checkWithoutException returns the first violation that kind causes only after disableException has changed options.
// It searches the seeds, because any change to an actor changes which of them show a bug.
func checkWithoutException(options Options, kindName string, disableException func(*Options)) error {
	const maxSeed = 1000
	script := func(s *simulation, p *process) {
		for _, kind := range historyLossKinds {
			if kind.name == kindName {
				s.loseHistory(p, kind)
			}
		}
	}
	options.standbyShapes = []siteShape{{1, 1}}
	for options.Seed = 1; options.Seed <= maxSeed; options.Seed++ {
		strictOptions := options
		disableException(&strictOptions)
		if err := checkScript(strictOptions, script); err != nil && checkScript(options, script) == nil {
			return err
		}
	}
	return nil
}

// A restored primary has lost a commit's outcome, and commits the repeated request again. The standby exports the first commit.
func TestRepeatedCommitAfterRestoreTakesEffectOnce(t *testing.T) {
	t.Parallel()
	err := checkWithoutException(Options{}, "restored site", func(options *Options) { options.checksSecondCommits = true })
	knownissue.RequireFailure(t, `^P8 export at .*( is live at .*, and in the entry | is in the entries )`, err)
}

package part1

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/drill/drilltest"
)

func TestScenarios(t *testing.T) { drilltest.RunScenarios(t, 1) }

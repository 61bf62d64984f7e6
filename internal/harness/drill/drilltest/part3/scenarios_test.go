package part3

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/harness/drill/drilltest"
)

func TestScenarios(t *testing.T) { drilltest.RunScenarios(t, 3) }

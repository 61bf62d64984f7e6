package sim

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/stagetime"
)

func (*loop) RecordStage(stagetime.Stage, time.Duration) {}

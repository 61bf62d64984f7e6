package pebblebase

import "github.com/jinhai-freight/plimsoll/internal/background"

// yielder gives the event loops priority over a long job.
type yielder struct{ steps background.Yielder }

func (y *yielder) countRow() { y.steps.CountRow() }

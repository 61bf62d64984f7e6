// Command plimsoll runs, operates and tests Plimsoll deployments.
package main

import (
	"os"

	"github.com/jinhai-freight/plimsoll/internal/cli"
)

func main() { os.Exit(cli.RunProcess()) }

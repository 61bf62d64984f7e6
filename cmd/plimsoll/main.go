// Command plimsoll runs, operates and tests Plimsoll deployments.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/jinhai-freight/plimsoll/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown; the second has its default effect.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

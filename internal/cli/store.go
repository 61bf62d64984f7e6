package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

const (
	encryptionKeyFlag = "encryption-key-file"
	// storeRetryTimeout is how long a command outlasts errors of an object store.
	storeRetryTimeout = 10 * time.Minute
)

// addStoreFlags adds the flags that openStore reads.
func addStoreFlags(flags *pflag.FlagSet) {
	flags.String(encryptionKeyFlag, "", "`file` with the keys of an encrypted backup, one per line; the first encrypts")
}

// runWithStore returns the RunE of a command whose argument is a LOCATION.
func (a *app) runWithStore(action func(*cobra.Command, objectstore.Store) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		store, err := a.openStore(arguments[0], command.Flags())
		if err != nil {
			return err
		}
		return action(command, store)
	}
}

func (a *app) openStore(location string, flags *pflag.FlagSet) (objectstore.Store, error) {
	store, err := objectstore.Open(location)
	keyring, keyErr := loadKeyring(flags)
	if err := errors.Join(err, keyErr); err != nil {
		return nil, err
	}
	// A continuous backup never gives up, and shows each failure in its log and metrics.
	if isContinuous, _ := flags.GetBool(continuousFlag); !isContinuous {
		store = objectstore.WithRetries(store, objectstore.RetryPolicy{Timeout: storeRetryTimeout, OnRetry: a.reportRetry})
	}
	return objectstore.WithEncryption(store, keyring), nil
}

// loadKeyring returns nil only without the flag. An empty path is most likely a shell variable that is not set.
func loadKeyring(flags *pflag.FlagSet) (keyring *objectstore.Keyring, _ error) {
	flag := flags.Lookup(encryptionKeyFlag)
	if flag == nil || !flag.Changed {
		return nil, nil
	}
	text, err := os.ReadFile(flag.Value.String())
	if err == nil {
		keyring, err = objectstore.ParseKeyring(string(text))
	}
	if err != nil {
		return nil, fmt.Errorf("--%s %q: %w", encryptionKeyFlag, flag.Value, err)
	}
	return keyring, nil
}

func (a *app) reportRetry(err error) { a.reportProgress("retrying after an error: %v", err) }

package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

const (
	day             = 24 * time.Hour
	maxValidityDays = 3650
)

// tlsFiles is a configuration that uses TLS, and its TLS directory.
type tlsFiles struct {
	security.Directory
	config *config.Config
}

// runWithTLSFiles adapts run to cobra.Command.RunE.
func (a *app) runWithTLSFiles(run func(files tlsFiles, arguments []string) error) func(*cobra.Command, []string) error {
	return func(_ *cobra.Command, arguments []string) error {
		cfg, err := a.loadConfig()
		if err != nil {
			return err
		}
		if !cfg.UsesTLS() {
			return errors.New("this deployment has no credentials, because security.tls_directory is empty")
		}
		return run(tlsFiles{security.Directory(cfg.Security.TLSDirectory), cfg}, arguments)
	}
}

func newCertCommand(a *app) *cobra.Command {
	list := &cobra.Command{
		Use:   "list",
		Short: "List the certificates in the TLS directory",
		Args:  cobra.NoArgs,
		RunE: a.runWithTLSFiles(func(files tlsFiles, _ []string) error {
			return a.printCertificates(files, nil)
		}),
	}
	rotate := a.newAuthorityCommand("rotate-ca", "Create a new certificate authority, trusted beside the previous one", (*security.Authority).Rotate,
		"Added a new authority to %s. Copy that file to every node and client, then run `plimsoll cert renew`.")
	retire := a.newAuthorityCommand("retire-ca", "Stop trusting previous certificate authorities", (*security.Authority).RetirePrevious,
		"Removed the previous authorities from %s. Copy that file to every node and client.")
	return newParentCommand("cert", "Issue and replace certificates", list, newCertIssueCommand(a), newCertRenewCommand(a), rotate, retire)
}

func (a *app) newAuthorityCommand(use, short string, change func(*security.Authority) error, messageFormat string) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE: a.runWithTLSFiles(func(files tlsFiles, _ []string) error {
			authority, err := security.LoadAuthority(files.config)
			if err != nil {
				return err
			}
			if err := change(authority); err != nil {
				return err
			}
			return a.printLine(map[string]string{"ca_bundle_path": files.CABundlePath()}, messageFormat, files.CABundlePath())
		}),
	}
}

func registerValidityFlag(command *cobra.Command, dayCount *int) {
	command.Flags().IntVar(dayCount, "days", int(security.DefaultValidity/day), "validity in days")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *dayCount < 1 || *dayCount > maxValidityDays {
			return fmt.Errorf("--days %d is outside 1 to %d", *dayCount, maxValidityDays)
		}
		return nil
	}
}

func newCertIssueCommand(a *app) *cobra.Command {
	var grant grantFlags
	var dayCount int
	var hosts []string
	var shouldReplace bool
	command := &cobra.Command{
		Use:     "issue NAME --role ROLE",
		Short:   "Issue a client certificate, as client-NAME.pem in the TLS directory",
		Example: "  plimsoll cert issue billing --role write",
		Args:    cobra.ExactArgs(1),
		RunE: a.runWithTLSFiles(func(files tlsFiles, arguments []string) error {
			identity, err := grant.newIdentity(arguments[0])
			if err != nil {
				return err
			}
			authority, err := security.LoadAuthority(files.config)
			if err != nil {
				return err
			}
			issue := authority.CreateClientCertificate
			if shouldReplace {
				issue = authority.ReplaceClientCertificate
			}
			if err := issue(identity, time.Duration(dayCount)*day, hosts...); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists: choose another name, or pass --replace", files.ClientPath(arguments[0]))
			} else if err != nil {
				return err
			}
			return a.printCertificates(files, []string{files.ClientPath(arguments[0])})
		}),
	}
	command.Flags().StringSliceVar(&hosts, "host", nil, "host `names` or IP addresses at which the holder serves a backup's metrics")
	command.Flags().BoolVar(&shouldReplace, "replace", false, "replace an existing file; copies of the old certificate stay valid")
	grant.registerFlags(command)
	registerValidityFlag(command, &dayCount)
	return command
}

func newCertRenewCommand(a *app) *cobra.Command {
	var nodeID uint16
	var isWitness bool
	var dayCount int
	command := &cobra.Command{
		Use:   "renew",
		Short: "Replace the certificates and keys of all nodes, clients and the witness, or only one",
		Long: `Replace the certificate and key of every node in the configuration and of every
client and the witness in the TLS directory. --node and --witness select one, which
may be new.

A running process uses its new file from its next handshake on. No restart is needed.`,
		Args: cobra.NoArgs,
		RunE: a.runWithTLSFiles(func(files tlsFiles, _ []string) error {
			authority, err := security.LoadAuthority(files.config)
			if err != nil {
				return err
			}
			validity := time.Duration(dayCount) * day
			if isWitness {
				witness, err := files.config.FindWitness()
				if err != nil {
					return err
				}
				if err := authority.IssueWitnessCertificate(witness, validity); err != nil {
					return err
				}
				return a.printCertificates(files, []string{files.WitnessPath()})
			}
			if nodeID == 0 {
				if err := authority.RenewAll(files.config.Nodes, validity); err != nil {
					return err
				}
				// RenewAll keeps the hosts of the witness's previous certificate.
				if witness := files.config.Witness; witness != nil {
					if err := authority.IssueWitnessCertificate(witness, validity); err != nil {
						return err
					}
				}
				return a.printCertificates(files, nil)
			}
			node, err := files.config.FindNode(kv.NodeID(nodeID))
			if err != nil {
				return err
			}
			if err := authority.IssueNodeCertificate(node, validity); err != nil {
				return err
			}
			return a.printCertificates(files, []string{files.NodePath(node.ID)})
		}),
	}
	command.Flags().Uint16Var(&nodeID, "node", 0, "renew only the node with this `ID`")
	command.Flags().BoolVar(&isWitness, "witness", false, "renew only the witness")
	command.MarkFlagsMutuallyExclusive("node", "witness")
	registerValidityFlag(command, &dayCount)
	return command
}

// printCertificates prints the certificates at paths, or all if paths is nil.
func (a *app) printCertificates(files tlsFiles, paths []string) error {
	certificates, err := files.ListCertificates(files.config.DeploymentID)
	if err != nil {
		return err
	}
	type entry struct {
		Name   string    `json:"name"`
		Role   string    `json:"role"`
		Expiry time.Time `json:"expiry"`
		Path   string    `json:"path"`
		security.Restrictions
	}
	entries := []entry{}
	var rows [][]string
	for _, certificate := range certificates {
		if paths != nil && !slices.Contains(paths, certificate.Path) {
			continue
		}
		role := certificate.Identity.Role.String()
		if certificate.Identity.IsWitness() {
			role = "witness"
		} else if certificate.Identity.Node != 0 {
			role = "node"
		}
		restrictions := certificate.Identity.GetRestrictions()
		entries = append(entries, entry{certificate.Identity.Name, role, certificate.Expiry, certificate.Path, restrictions})
		rows = append(rows, []string{certificate.Identity.Name, role, certificate.Expiry.Format(time.DateOnly), certificate.Path, formatRestrictions(restrictions)})
	}
	return a.print(map[string][]entry{"certificates": entries}, func(w io.Writer) {
		writeTable(w, []string{"NAME", "ROLE", "EXPIRES", "FILE", "RESTRICTIONS"}, rows)
	})
}

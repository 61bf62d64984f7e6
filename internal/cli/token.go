package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

func newTokenCommand(a *app) *cobra.Command {
	revoke := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke a bearer token",
		Args:  cobra.ExactArgs(1),
		RunE: a.runWithTLSFiles(func(files tlsFiles, arguments []string) error {
			if err := files.RevokeToken(arguments[0]); err != nil {
				return err
			}
			return a.printLine(map[string]string{"revoked": arguments[0]}, "Revoked %s. Copy %s to every node.", arguments[0], files.TokensPath())
		}),
	}
	list := &cobra.Command{
		Use:   "list",
		Short: "List the bearer tokens",
		Args:  cobra.NoArgs,
		RunE: a.runWithTLSFiles(func(files tlsFiles, _ []string) error {
			tokens, err := files.ListTokens()
			if err != nil {
				return err
			}
			var rows [][]string
			for _, token := range tokens {
				rows = append(rows, []string{token.Name, token.Role.String(), formatRestrictions(token.Restrictions)})
			}
			return a.print(map[string][]security.Token{"tokens": append([]security.Token{}, tokens...)}, func(w io.Writer) {
				writeTable(w, []string{"NAME", "ROLE", "RESTRICTIONS"}, rows)
			})
		}),
	}
	return newParentCommand("token", "Create and revoke bearer tokens", newTokenCreateCommand(a), revoke, list)
}

func newTokenCreateCommand(a *app) *cobra.Command {
	var grant grantFlags
	command := &cobra.Command{
		Use:     "create NAME --role ROLE",
		Short:   "Create a bearer token and print it; only its hash is stored",
		Example: "  plimsoll token create prometheus --role monitor > prometheus.token",
		Args:    cobra.ExactArgs(1),
		RunE: a.runWithTLSFiles(func(files tlsFiles, arguments []string) error {
			identity, err := grant.newIdentity(arguments[0])
			if err != nil {
				return err
			}
			secret, err := files.CreateTokenForIdentity(identity)
			if err != nil {
				return err
			}
			a.reportProgress("Copy %s to every node.", files.TokensPath())
			return a.printLine(map[string]string{"name": arguments[0], "role": identity.Role.String(), "token": secret}, "%s", secret)
		}),
	}
	grant.registerFlags(command)
	return command
}

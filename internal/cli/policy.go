package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// policyOutput is one policy in the output of the policy commands.
type policyOutput struct {
	// Prefix is set if the prefix is UTF-8, and PrefixBase64 otherwise.
	Prefix       *string `json:"prefix,omitempty"`
	PrefixBase64 []byte  `json:"prefix_base64,omitempty"`
	Durability   string  `json:"durability,omitempty"`
	retentionOutput
}

func newPolicyOutput(policy *pb.Policy) policyOutput {
	output := policyOutput{retentionOutput: retentionOutput{policy.TtlMs, policy.TtlField, policy.ImmutableMs}}
	output.Prefix, output.PrefixBase64 = jsonl.SplitField(policy.Prefix)
	if policy.Durability != pb.Durability_DURABILITY_UNSPECIFIED {
		output.Durability = client.Durability(policy.Durability).String()
	}
	return output
}

// formatSettings returns the flags of `policy set` that declare the policy.
func (output policyOutput) formatSettings() string {
	var flags []string
	if output.Durability != "" {
		flags = append(flags, "--durability "+output.Durability)
	}
	return strings.Join(output.appendFlags(flags), " ")
}

// durabilityFlag is the value of --durability.
type durabilityFlag struct{ value client.Durability }

func (f *durabilityFlag) Type() string { return "level" }

func (f *durabilityFlag) String() string {
	if f.value == client.DurabilityDefault {
		return ""
	}
	return f.value.String()
}

func (f *durabilityFlag) Set(text string) error {
	if !strings.EqualFold(text, client.DurabilityStandby.String()) {
		return errors.New(`expected "standby"`)
	}
	f.value = client.DurabilityStandby
	return nil
}

func (f *durabilityFlag) register(command *cobra.Command) {
	command.Flags().Var(f, "durability", `with "standby", succeed only once no automatic failover can lose the commit`)
}

// policyPrefixFlag is the value of --prefix in the commands that change one policy.
type policyPrefixFlag struct {
	dataFlags
	values []string
}

func (f *policyPrefixFlag) register(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.values, "prefix", nil, `the policy applies to the keys that start with this `+"`prefix`"+`; "" means all keys`)
	command.Flags().BoolVar(&f.isBase64, "base64", false, "the prefix is in base64")
}

func (f *policyPrefixFlag) decode() ([]byte, error) {
	if len(f.values) != 1 {
		return nil, fmt.Errorf("--prefix is given %d times, expected once", len(f.values))
	}
	decoded, err := f.decodeAll(f.values...)
	if err != nil {
		return nil, err
	}
	return decoded[0], nil
}

func newPolicyCommand(a *app) *cobra.Command {
	return newParentCommand("policy", "Declare settings for key prefixes", newPolicySetCommand(a), newPolicyListCommand(a), newPolicyRemoveCommand(a),
		newPolicyConfirmClockCommand(a))
}

func newPolicySetCommand(a *app) *cobra.Command {
	var prefix policyPrefixFlag
	var durability durabilityFlag
	request := &pb.SetPolicyRequest{Policy: &pb.Policy{}}
	command := &cobra.Command{
		Use:   "set --prefix PREFIX",
		Short: "Declare settings for a key prefix",
		Long: `Declare settings for a key prefix. They apply to all clients once the command has
returned. The prefix keeps the settings that the command does not name. Prefixes
may be nested, but then they cannot both have the same setting.

In a duration, m means minutes, and y counts as 366 days. A shorter --ttl or
--immutable-for, or another --ttl-field, needs --confirm-shortening.`,
		Example: `  plimsoll policy set --prefix invoice/ --durability standby
  plimsoll policy set --prefix event/ --ttl 45d
  plimsoll policy set --prefix quote/ --ttl 0 --ttl-field valid_until
  plimsoll policy set --prefix customs/ --immutable-for 5y`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			request.Policy.Durability = pb.Durability(durability.value)
			if err := checkRetentionFlags(command, request.Policy); err != nil {
				return err
			}
			if request.Policy.Prefix, err = prefix.decode(); err != nil {
				return err
			}
			return a.withPrimary(command.Context(), func(connection *adminclient.Connection) error {
				response, err := connection.SetPolicy(command.Context(), request)
				if err != nil {
					return err
				}
				return a.printPolicyChange("policy", "The prefix %s has the policy %s.", response.Policy, response.Durability, connection.Status)
			})
		},
	}
	prefix.register(command)
	command.Flags().Var(&durability, "durability", `with "standby", no automatic failover can lose what a client has written or read there`)
	registerRetentionFlags(command, request)
	return command
}

func newPolicyRemoveCommand(a *app) *cobra.Command {
	var prefix policyPrefixFlag
	var flagNames []string
	request := &pb.RemovePolicyRequest{}
	command := &cobra.Command{
		Use:   "remove --prefix PREFIX",
		Short: "Remove the settings of a key prefix",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if request.Settings, err = convertSettingNames(flagNames); err != nil {
				return err
			}
			if request.Prefix, err = prefix.decode(); err != nil {
				return err
			}
			return a.withPrimary(command.Context(), func(connection *adminclient.Connection) error {
				response, err := connection.RemovePolicy(command.Context(), request)
				if err != nil {
					return err
				}
				return a.printPolicyChange("removed", "The prefix %s no longer has the policy %s.", response.Policy, response.Durability, connection.Status)
			})
		},
	}
	prefix.register(command)
	command.Flags().StringSliceVar(&flagNames, "only", nil, "remove only these `settings`: durability, ttl, ttl-field or immutable-for")
	registerConfirmationFlag(command, &request.ConfirmShortening)
	return command
}

func newPolicyListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the settings of all key prefixes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.withPrimary(command.Context(), func(connection *adminclient.Connection) error {
				response, err := connection.ListPolicies(command.Context(), &pb.ListPoliciesRequest{})
				if err != nil {
					return err
				}
				a.warnOfUnconfirmedClock(response.UnconfirmedClockMs)
				return a.printPolicies(response.Policies)
			})
		},
	}
}

// withPrimary runs action on the Admin service of a node of the primary.
func (a *app) withPrimary(ctx context.Context, action func(*adminclient.Connection) error) error {
	connection, err := a.connectToSite(ctx, adminclient.SiteSelector{Role: pb.SiteRole_PRIMARY})
	if err != nil {
		return err
	}
	defer connection.Close()
	return unwrapRPCError(action(connection))
}

// unwrapRPCError returns the message of a gRPC status without its code.
func unwrapRPCError(err error) error {
	if rpcStatus, isRPCError := status.FromError(err); err != nil && isRPCError {
		return errors.New(rpcStatus.Message())
	}
	return err
}

// printPolicyChange prints policy as the JSON field with the given name, or its prefix and settings in format.
func (a *app) printPolicyChange(field, format string, policy *pb.Policy, durability pb.Durability, site *pb.SiteStatus) error {
	if durability == pb.Durability_DURABILITY_PRIMARY && site.OtherSite != "" {
		a.reportProgress("Warning: the lag limit is lifted, so a forced promotion can undo this change until the standby has caught up.")
	}
	output := newPolicyOutput(policy)
	return a.printLine(map[string]policyOutput{field: output}, format, formatPrefix(policy.Prefix), output.formatSettings())
}

func formatPrefix(prefix []byte) string {
	if len(prefix) == 0 {
		return `""`
	}
	return formatField(prefix)
}

func (a *app) printPolicies(policies []*pb.Policy) error {
	outputs := []policyOutput{}
	var rows [][]string
	for _, policy := range policies {
		output := newPolicyOutput(policy)
		outputs, rows = append(outputs, output), append(rows, []string{formatPrefix(policy.Prefix), output.formatSettings()})
	}
	return a.print(map[string][]policyOutput{"policies": outputs}, func(w io.Writer) {
		if len(rows) == 0 {
			fmt.Fprintln(w, "No prefix has a policy.")
			return
		}
		writeTable(w, []string{"PREFIX", "SETTINGS"}, rows)
	})
}

// restoreDeclarations implements backup.DeclarationWriter.
func (a *app) restoreDeclarations(ctx context.Context, declarations *wire.Catalog) error {
	return a.withPrimary(ctx, func(connection *adminclient.Connection) error {
		// This shows that the caller is an administrator, even if there is nothing to declare yet.
		if _, err := connection.ListPolicies(ctx, &pb.ListPoliciesRequest{}); err != nil {
			return err
		}
		for _, policy := range declarations.GetPolicies() {
			if _, err := connection.SetPolicy(ctx, &pb.SetPolicyRequest{Policy: policy}); err != nil {
				return err
			}
		}
		return nil
	})
}

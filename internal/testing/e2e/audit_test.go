package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestAuditLogNamesCallersAndSurvivesRestart(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, PrimaryNodeCount: 1, StandbyNodeCount: 1})
	c := commandLine{t: t, directory: cluster.Directory()}
	operatorToken := writeTemporaryFile(t, c.run("token", "create", "operator", "--role", "admin"))
	billingToken := writeTemporaryFile(t, c.run("token", "create", "billing", "--role", "write"))
	c.waitForOutput("deleted 0 rows", "delete", "--prefix", "two\nlines", "--token-file", billingToken)
	c.expectFailure("needs role admin", "audit", "--token-file", billingToken)
	c.run("standby", "suspend", "--token-file", operatorToken)
	c.expectFailure("", "site", "set-replicas", "5", "--site", localcluster.East)
	c.run("local", "kill", "1")
	c.run("promote", "--force", "--allow-unreported-loss", "--token-file", operatorToken)
	c.run("local", "restart", "1")

	type record struct{ Caller, Role, Address, Command, Arguments, Result string }
	c.waitForOutput(`two\nlines`, "audit")
	records := runForJSON[struct{ Records []record }](c, "audit").Records
	for _, expected := range []record{
		{Caller: "billing", Role: "write", Command: "plimsoll delete", Arguments: "--prefix=two\nlines"},
		{Caller: "operator", Role: "admin", Command: "RunProcedure", Arguments: "SUSPEND_STANDBY", Result: "ok"},
		{Caller: "admin", Role: "admin", Command: "RunProcedure", Arguments: "SET_REPLICA_COUNT", Result: "failed: "},
		{Caller: "operator", Role: "admin", Command: "RunProcedure", Arguments: "PROMOTE", Result: "ok"},
	} {
		index := slices.IndexFunc(records, func(actual record) bool {
			return actual.Caller == expected.Caller && actual.Role == expected.Role && actual.Command == expected.Command && strings.HasPrefix(actual.Address, "127.") &&
				strings.Contains(actual.Arguments, expected.Arguments) && strings.HasPrefix(actual.Result, expected.Result)
		})
		if index < 0 {
			t.Fatalf("the remaining records %q lack %q", records, expected)
		}
		records = records[index+1:]
	}
}

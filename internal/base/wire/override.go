package wire

// Every text that names the flag --allow-unreported-loss takes its condition from here.
const (
	// OverrideCondition is what an operator states with the flag.
	OverrideCondition = "whoever does not answer is stopped, and has neither been promoted nor continued alone since the last contact, " +
		"and no disk was reverted without --restored"
	// OverrideAdvice is the last clause of a refusal that the flag would end.
	OverrideAdvice = "if " + OverrideCondition + ", pass --allow-unreported-loss"
	// OverrideUsage is the flag's help.
	OverrideUsage = "state that " + OverrideCondition
)

// FormatOverrideCommand returns a clause that advises the flag for command, such as "standby suspend".
func FormatOverrideCommand(command string) string {
	return "if " + OverrideCondition + ", run `plimsoll " + command + " --allow-unreported-loss`"
}

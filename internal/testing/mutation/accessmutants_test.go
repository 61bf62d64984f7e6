package mutation

func init() { mutants = append(mutants, accessMutants...) }

// accessMutants each let a caller reach a key outside its prefixes.
var accessMutants = []mutant{
	{
		name: "a range may end beyond its caller's prefix", test: "TestRangeMustLieWithinOnePrefix",
		original:    `bytes.Compare(end, kv.PrefixRange([]byte(prefix)).End) <= 0`,
		replacement: `bytes.Compare(end, kv.PrefixRange([]byte(prefix)).Start) > 0`,
	},
	{
		name: "the previous release accepts a restricted token", test: "TestRestrictedCredentialsAreUnknownToPreviousRelease",
		original:    `file.RestrictedTokens = append(file.RestrictedTokens, token)`,
		replacement: `file.Tokens = append(file.Tokens, token)`,
	},
}

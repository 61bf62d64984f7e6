package cli

import (
	"fmt"

	"github.com/spf13/pflag"
)

// rejectRepeatedFlags returns an error if arguments give a flag two values of which only the last would count.
func rejectRepeatedFlags(flags *pflag.FlagSet, arguments []string) error {
	// ParseAll sets no value, but replaces the positional arguments of its FlagSet.
	parser, values := pflag.NewFlagSet("", pflag.ContinueOnError), map[string]string{}
	parser.AddFlagSet(flags)
	var repetition error
	err := parser.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if first, isRepeated := values[flag.Name]; isRepeated && first != value && !isList {
			// The values are omitted, because one may be a token.
			repetition = fmt.Errorf("--%s is given more than once, but takes only one value: run the command once for each", flag.Name)
		}
		values[flag.Name] = value
		return nil
	})
	if err != nil {
		return err
	}
	return repetition
}

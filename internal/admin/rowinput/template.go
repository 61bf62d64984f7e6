package rowinput

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// Template builds a key from the fields of a record. $NAME and ${NAME} stand for a field, and $$ for a
// dollar sign. All other text is literal, so the braces of '{$NAME}' form a hash tag. It is a pflag.Value.
type Template struct {
	text string
	// literals surround names, and so have one more element.
	literals, names []string
}

var referencePattern = regexp.MustCompile(`\$(?:(\$)|([\pL\pN_]+)|\{([^}]+)\})?`)

func (t *Template) isZero() bool { return len(t.names) == 0 }

func (t *Template) String() string { return t.text }

// Type names the value in the help text.
func (*Template) Type() string { return "template" }

// Set parses text.
func (t *Template) Set(text string) error {
	*t = Template{text: text, literals: []string{""}}
	start := 0
	for _, match := range referencePattern.FindAllStringIndex(text, -1) {
		literal, reference := &t.literals[len(t.literals)-1], text[match[0]+1:match[1]]
		*literal, start = *literal+text[start:match[0]], match[1]
		switch reference {
		case "":
			return errors.New("expected a name, {name} or $ after $")
		case "$":
			*literal += "$"
		default:
			t.literals, t.names = append(t.literals, ""), append(t.names, strings.Trim(reference, "{}"))
		}
	}
	if t.literals[len(t.literals)-1] += text[start:]; t.isZero() {
		return errors.New("it names no field, so all rows would have one key; put it in single quotes, as in 'shipment/{$tracking}'")
	}
	return nil
}

// appendKey takes the value of each of the names.
func (t *Template) appendKey(key []byte, fields [][]byte) ([]byte, error) {
	for index, field := range fields {
		if len(field) == 0 {
			return nil, fmt.Errorf("%s is empty or null, and the key needs it", t.names[index])
		}
		key = append(append(key, t.literals[index]...), field...)
	}
	return append(key, t.literals[len(fields)]...), nil
}

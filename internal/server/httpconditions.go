package server

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	ifMatchHeader     = "If-Match"
	ifNoneMatchHeader = "If-None-Match"
	// entityTagSyntax is that of RFC 9110, section 8.8.3.
	entityTagSyntax = `(W/)?("[^\x00-\x20"\x7f]*")`
)

var (
	entityTagPattern     = regexp.MustCompile(entityTagSyntax)
	entityTagListPattern = regexp.MustCompile(`^[\s,]*` + entityTagSyntax + `(\s*,[\s,]*` + entityTagSyntax + `)*[\s,]*$`)
)

func formatEntityTag(version uint64) string { return fmt.Sprintf(`"%d"`, version) }

// rejectUnsupportedConditions refuses every conditional header but the supported ones.
// Content-Range is among them, because ignoring it replaces a value by one of its parts.
func rejectUnsupportedConditions(next http.HandlerFunc, supportedHeaders ...string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		for name := range request.Header {
			if (name == "If" || name == "Content-Range" || strings.HasPrefix(name, "If-")) && !slices.Contains(supportedHeaders, name) {
				writeHTTPError(writer, convertError(&pb.Error{
					Code: pb.Error_INVALID_ARGUMENT,
					Message: fmt.Sprintf("the header %.80s is not supported here; use %s or %s under %s, or the conditions of a Commit",
						name, ifMatchHeader, ifNoneMatchHeader, keyPathPrefix),
				}))
				return
			}
		}
		next(writer, request)
	}
}

// versionSet is the value of If-Match or If-None-Match.
type versionSet struct {
	isWildcard bool
	// versions omits the tags that match no version.
	versions []uint64
}

// contains takes zero for an absent key.
func (set *versionSet) contains(version uint64) bool {
	return version != 0 && (set.isWildcard || slices.Contains(set.versions, version))
}

// parseVersionSet returns nil if header has no field with the given name.
func parseVersionSet(header http.Header, name string) (set *versionSet, err error) {
	switch text := strings.Join(header.Values(name), ","); {
	case header.Values(name) == nil:
	case text == "*":
		set = &versionSet{isWildcard: true}
	case !entityTagListPattern.MatchString(text):
		err = convertError(&pb.Error{
			Code: pb.Error_INVALID_ARGUMENT, Message: fmt.Sprintf("%s is [%.80s], expected * or entity tags in double quotes, as in the ETag header", name, strings.ToValidUTF8(text, "?")),
		})
	default:
		set = &versionSet{}
		for _, match := range entityTagPattern.FindAllStringSubmatch(text, -1) {
			isWeak, tag := match[1] != "", match[2]
			version, _ := strconv.ParseUint(strings.Trim(tag, `"`), 10, 64)
			// If-Match compares strongly, and If-None-Match weakly.
			if version != 0 && tag == formatEntityTag(version) && (!isWeak || name == ifNoneMatchHeader) {
				set.versions = append(set.versions, version)
			}
		}
	}
	return set, err
}

// preconditions holds the conditional headers of a request. An absent header is nil.
type preconditions struct{ match, noneMatch *versionSet }

func parsePreconditions(header http.Header) (p preconditions, err error) {
	if p.match, err = parseVersionSet(header, ifMatchHeader); err == nil {
		p.noneMatch, err = parseVersionSet(header, ifNoneMatchHeader)
	}
	return p, err
}

// findFailedHeader returns the name of the first header that excludes version, or an empty string.
func (p preconditions) findFailedHeader(version uint64) string {
	switch {
	case p.match != nil && !p.match.contains(version):
		return ifMatchHeader
	case p.noneMatch != nil && p.noneMatch.contains(version):
		return ifNoneMatchHeader
	default:
		return ""
	}
}

// convertToConditions returns false if no conditions of a commit are equivalent to p.
func (p preconditions) convertToConditions(key []byte) (conditions []*pb.Condition, isEquivalent bool) {
	switch {
	case p.match == nil:
	case p.match.isWildcard:
		conditions = append(conditions, &pb.Condition{Kind: pb.Condition_PRESENT, Key: key})
	case len(p.match.versions) == 1:
		conditions = append(conditions, &pb.Condition{Kind: pb.Condition_VERSION_EQUALS, Key: key, Version: p.match.versions[0]})
	default:
		return nil, false
	}
	if p.noneMatch == nil {
		return conditions, true
	}
	return append(conditions, &pb.Condition{Kind: pb.Condition_ABSENT, Key: key}), p.noneMatch.isWildcard
}

// Package conformance tests every client library against real processes. README.md defines the protocol of their drivers.
package conformance

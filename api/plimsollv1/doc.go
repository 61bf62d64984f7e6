// Package plimsollv1 is Plimsoll's public gRPC API, generated from the .proto files
// beside it. Go programs normally use package client, which adds routing, retries
// and the resolution of lost replies.
package plimsollv1

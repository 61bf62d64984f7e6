//go:build !linux

package scheduling

func setBatchPolicy(bool) error { return nil }

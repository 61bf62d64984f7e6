//go:build !linux

package scheduling

func setBatchPolicy() error { return nil }

//go:build !linux

package main

import "errors"

func evictFiles(string) error { return errors.New("measuring cold reads needs Linux; use -probe 0") }

//go:build slow

package slowtest

const hasSlowTag = true

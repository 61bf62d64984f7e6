//go:build !slow

package slowtest

const hasSlowTag = false

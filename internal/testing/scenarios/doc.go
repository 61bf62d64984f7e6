// Package scenarios runs the regression scripts under testdata on real processes. They are slow, so
// their test needs the build tag "slow". README.md describes the scripts.
package scenarios

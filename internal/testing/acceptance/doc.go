// Package acceptance checks the built product from outside. It has only tests.
//
// TestPromises records what clients send and receive while nodes, disks, links
// and sites fail, and gives the record to package history. It reaches the
// deployment only through the public client, the gRPC API and the plimsoll binary,
// and shares no workload or checking code with the drills or the simulator.
//
// The Frozen tests open the data directories and backups in testdata, which
// earlier commits wrote. See docs/internals/formats.md.
package acceptance

// Package wal is the write-ahead log that all Raft groups of a node share.
package wal

// Package diffpb defines the messages between a storage.Import and a storage.Export.
package diffpb

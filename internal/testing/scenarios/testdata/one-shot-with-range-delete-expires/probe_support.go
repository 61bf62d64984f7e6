package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/jinhai-freight/plimsoll/client"
)

var (
	nodeListPath = flag.String("node-list", "", "output of local list")
	isControlRun = os.Getenv("CONTROL") == "1"
)

type node struct {
	PID           int
	ClientAddress string `json:"client_address"`
}

// requireNoError ends the probe with a setup error unless err is nil.
func requireNoError(err error) {
	if err != nil {
		fmt.Println("setup error:", err)
		os.Exit(2)
	}
}

// reportFailure ends the probe because the bug shows.
func reportFailure(format string, arguments ...any) {
	fmt.Printf(format+"\n", arguments...)
	os.Exit(1)
}

// loadNodes parses the flags, and returns the cluster's nodes in the order of their IDs.
func loadNodes() []node {
	flag.Parse()
	encoded, err := os.ReadFile(*nodeListPath)
	requireNoError(err)
	var list struct{ Nodes []node }
	requireNoError(json.Unmarshal(encoded, &list))
	return list.Nodes
}

func dialNode(target node, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient(target.ClientAddress, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())...)
	requireNoError(err)
	return connection
}

func openClient(ctx context.Context, target node) *client.Client {
	db, err := client.Open(ctx, client.Config{Endpoints: []string{target.ClientAddress}})
	requireNoError(err)
	return db
}

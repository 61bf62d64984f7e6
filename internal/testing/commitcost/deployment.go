package main

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
	"github.com/jinhai-freight/plimsoll/internal/server"
)

const (
	siteNodeCount = 3
	// startDuration is enough for the first elections.
	startDuration = 3 * time.Second
)

// createDeployment writes the configuration and the nodes' data directories below directory.
func createDeployment(directory string) (*config.Config, error) {
	deployment := config.New()
	deployment.ShardCount = *shardCount
	deployment.Budgets = config.Budgets{Memory: 4 * config.GiB, WorkerCount: *workerCount, LogRetention: 64 * config.MiB, MinFreeDisk: 128 * config.MiB}
	deployment.Sites = []config.Site{{Name: "east", Role: config.Primary, ReplicaCount: siteNodeCount}}
	if *hasStandby {
		deployment.Sites = append(deployment.Sites, config.Site{Name: "west", Role: config.Standby, ReplicaCount: 1})
	}
	for index := range len(deployment.Sites) * siteNodeCount {
		node := config.Node{ID: kv.NodeID(index + 1), Site: deployment.Sites[index/siteNodeCount].Name, DataDirectory: filepath.Join(directory, fmt.Sprint("node-", index+1))}
		for _, address := range []*string{&node.ClientAddress, &node.HTTPAddress, &node.PeerAddress} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return nil, err
			}
			// Until this function returns, the listener keeps the port from being chosen again.
			defer listener.Close()
			*address = listener.Addr().String()
		}
		deployment.Nodes = append(deployment.Nodes, node)
	}
	deployment, err := deployment.Save(filepath.Join(directory, config.FileName))
	for index := 0; err == nil && index < len(deployment.Nodes); index++ {
		err = server.Initialize(deployment, deployment.Nodes[index].ID)
	}
	return deployment, err
}

// startNodes runs each node in group until ctx ends, and returns the configuration of their client.
func startNodes(ctx context.Context, group *errgroup.Group, deployment *config.Config) client.Config {
	for _, node := range deployment.Nodes {
		group.Go(func() error { return server.Run(ctx, deployment, node.ID, server.Options{}) })
	}
	return client.Config{Endpoints: config.ClientAddresses(deployment.Nodes), DeploymentID: deployment.DeploymentID}
}

func openStore(ctx context.Context, clientConfig client.Config) (*workload.ClientStore, error) {
	time.Sleep(startDuration)
	return workload.OpenClientStore(ctx, clientConfig, 1)
}

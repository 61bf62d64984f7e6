// Command ycsb runs the core workloads of pingcap/go-ycsb against Plimsoll. It is
// a separate module, so that Plimsoll does not depend on go-ycsb.
//
//	go run . load endpoints=HOST:PORT recordcount=1000000 threadcount=256
//	go run . a endpoints=HOST:PORT recordcount=1000000 operationcount=1000000 threadcount=256
//
// The first argument is load or a workload from a to f. The rest are go-ycsb properties.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"

	"github.com/magiconair/properties"
	ycsbclient "github.com/pingcap/go-ycsb/pkg/client"
	"github.com/pingcap/go-ycsb/pkg/measurement"
	_ "github.com/pingcap/go-ycsb/pkg/workload" // Registers the core workload.
	"github.com/pingcap/go-ycsb/pkg/ycsb"
)

// The presets follow the original YCSB definitions. The files that come with
// go-ycsb differ: they use uniform keys and scans of one row.
const commonProperties = "recordcount=1000 operationcount=1000 readproportion=0 updateproportion=0 requestdistribution=zipfian"

var presets = map[string]string{
	"load": "dotransactions=false",
	"a":    "readproportion=0.5 updateproportion=0.5",
	"b":    "readproportion=0.95 updateproportion=0.05",
	"c":    "readproportion=1",
	"d":    "readproportion=0.95 insertproportion=0.05 requestdistribution=latest",
	"e":    "scanproportion=0.95 insertproportion=0.05 maxscanlength=100",
	"f":    "readproportion=0.5 readmodifywriteproportion=0.5",
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func parseProperties(arguments []string) (*properties.Properties, error) {
	if len(arguments) == 0 || presets[arguments[0]] == "" {
		return nil, errors.New("usage: ycsb load|a|b|c|d|e|f endpoints=HOST:PORT [PROPERTY=VALUE...]")
	}
	values := make(map[string]string)
	for _, assignment := range append(strings.Fields(commonProperties+" "+presets[arguments[0]]), arguments[1:]...) {
		name, value, found := strings.Cut(assignment, "=")
		if !found {
			return nil, fmt.Errorf("%q is not PROPERTY=VALUE", assignment)
		}
		values[name] = value
	}
	return properties.LoadMap(values), nil
}

func run(ctx context.Context, arguments []string) error {
	settings, err := parseProperties(arguments)
	if err != nil {
		return err
	}
	db, err := openDatabase(ctx, settings)
	if err != nil {
		return err
	}
	defer db.Close()
	measurement.InitMeasure(settings)
	workload, err := ycsb.GetWorkloadCreator("core").Create(settings)
	if err != nil {
		return err
	}
	defer workload.Close()
	ycsbclient.NewClient(settings, workload, ycsbclient.DbWrapper{DB: db}).Run(ctx)
	measurement.Output()
	return nil
}

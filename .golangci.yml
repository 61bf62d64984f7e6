version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
  settings:
    depguard:
      rules:
        actors:
          list-mode: lax
          files:
            - "**/internal/{node,gateway,control,shard,failover,placement,reconcile,shardstate,locks,changestream,rowdiff,multiraft}/*.go"
            - "!$test"
          deny:
            - { pkg: os, desc: an actor does I/O only through actor.Env }
            - { pkg: net, desc: an actor does I/O only through actor.Env }
            - { pkg: crypto/rand, desc: a seed must reproduce a simulation }
            - { pkg: github.com/jinhai-freight/plimsoll/client, desc: the client is above the actors }
            - { pkg: github.com/jinhai-freight/plimsoll/internal/eventloop, desc: the simulator replaces it }
            - { pkg: github.com/jinhai-freight/plimsoll/internal/transport, desc: the simulator replaces it }
            - { pkg: github.com/jinhai-freight/plimsoll/internal/storage/pebblebase, desc: the simulator replaces it }
        client:
          list-mode: lax
          files: ["**/client/*.go", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/flush
            - github.com/jinhai-freight/plimsoll/internal/grpccodec
            - github.com/jinhai-freight/plimsoll/internal/kv
            - github.com/jinhai-freight/plimsoll/internal/wakeup
          deny:
            - { pkg: github.com/jinhai-freight/plimsoll/internal, desc: applications must not link the server }
    revive:
      rules:
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,testing.TB"
        - name: error-naming
        - name: error-return
        - name: exported
          arguments: [disableChecksOnMethods, disableStutteringCheck]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: var-naming
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      # Unchecked errors of Close, Flush, os.Remove and printing.
      - std-error-handling
    paths:
      - node_modules

formatters:
  enable:
    - gofmt

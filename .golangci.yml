version: "2"

run:
  allow-parallel-runners: true
  build-tags: [slow]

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
        # Each layer may import itself and the layers that its rule lists, all of which precede it.
        sys:
          list-mode: lax
          files: ["**/internal/sys/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
          deny: &other-layers
            - { pkg: github.com/jinhai-freight/plimsoll/internal, desc: imports go down the layers }
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
          deny: *other-layers
        config:
          list-mode: lax
          files: ["**/internal/config/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/config
          deny: *other-layers
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/storage
          deny: *other-layers
        multiraft:
          list-mode: lax
          files: ["**/internal/multiraft/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/storage/wal
            - github.com/jinhai-freight/plimsoll/internal/multiraft
          deny: *other-layers
        shard:
          list-mode: lax
          files: ["**/internal/shard/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/storage
            - github.com/jinhai-freight/plimsoll/internal/multiraft
            - github.com/jinhai-freight/plimsoll/internal/shard
          deny: *other-layers
        gateway:
          list-mode: lax
          files: ["**/internal/gateway/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/gateway
          deny: *other-layers
        site:
          list-mode: lax
          files: ["**/internal/site/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/config
            - github.com/jinhai-freight/plimsoll/internal/storage/wal
            - github.com/jinhai-freight/plimsoll/internal/multiraft
            - github.com/jinhai-freight/plimsoll/internal/gateway
            - github.com/jinhai-freight/plimsoll/internal/site
          deny: *other-layers
        admin:
          list-mode: lax
          files: ["**/internal/admin/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/config
            - github.com/jinhai-freight/plimsoll/internal/site/reconcile
            - github.com/jinhai-freight/plimsoll/internal/admin
          deny: *other-layers
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/config
            - github.com/jinhai-freight/plimsoll/internal/storage
            - github.com/jinhai-freight/plimsoll/internal/multiraft
            - github.com/jinhai-freight/plimsoll/internal/shard
            - github.com/jinhai-freight/plimsoll/internal/gateway
            - github.com/jinhai-freight/plimsoll/internal/site
            - github.com/jinhai-freight/plimsoll/internal/admin/health
            - github.com/jinhai-freight/plimsoll/internal/server
          deny: *other-layers
        harness:
          list-mode: lax
          files: ["**/internal/harness/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/config
            - github.com/jinhai-freight/plimsoll/internal/admin
            - github.com/jinhai-freight/plimsoll/internal/server/faults
            - github.com/jinhai-freight/plimsoll/internal/harness
          deny: *other-layers
        cli:
          list-mode: lax
          files: ["**/internal/cli/**", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/sys
            - github.com/jinhai-freight/plimsoll/internal/base
            - github.com/jinhai-freight/plimsoll/internal/config
            - github.com/jinhai-freight/plimsoll/internal/site
            - github.com/jinhai-freight/plimsoll/internal/admin
            - github.com/jinhai-freight/plimsoll/internal/server
            - github.com/jinhai-freight/plimsoll/internal/harness
            - github.com/jinhai-freight/plimsoll/internal/cli
          deny: *other-layers
        actors:
          list-mode: lax
          files:
            - "**/internal/{gateway,multiraft,shard,site}/**"
            - "**/internal/{server/node,storage/rowdiff}/*.go"
            - "!$test"
          deny:
            - { pkg: os, desc: an actor does I/O only through actor.Env }
            - { pkg: net, desc: an actor does I/O only through actor.Env }
            - { pkg: crypto/rand, desc: a seed must reproduce a simulation }
            - { pkg: github.com/jinhai-freight/plimsoll/client, desc: the client is above the actors }
            - { pkg: github.com/jinhai-freight/plimsoll/internal/server/eventloop, desc: the simulator replaces it }
            - { pkg: github.com/jinhai-freight/plimsoll/internal/server/transport, desc: the simulator replaces it }
            - { pkg: github.com/jinhai-freight/plimsoll/internal/storage/diskbase, desc: the simulator replaces it }
        client:
          list-mode: lax
          files: ["**/client/*.go", "!$test"]
          allow:
            - github.com/jinhai-freight/plimsoll/internal/base/flush
            - github.com/jinhai-freight/plimsoll/internal/base/grpccodec
            - github.com/jinhai-freight/plimsoll/internal/base/kv
            - github.com/jinhai-freight/plimsoll/internal/base/timing
            - github.com/jinhai-freight/plimsoll/internal/sys/prefetch
            - github.com/jinhai-freight/plimsoll/internal/sys/tcpdial
            - github.com/jinhai-freight/plimsoll/internal/sys/wakeup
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

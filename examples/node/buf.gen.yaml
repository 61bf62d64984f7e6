version: v2
inputs:
  - directory: ../..
    paths: [../../api/plimsollv1/kv.proto]
plugins:
  - local: protoc-gen-es
    out: generated
    opt: target=js

package kv

// DeploymentHeader is the gRPC metadata key and HTTP header with which a caller names the deployment_id that it expects.
const DeploymentHeader = "plimsoll-deployment-id"

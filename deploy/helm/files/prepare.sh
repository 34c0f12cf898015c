#!/bin/sh
# Runs once for each pod, so that a container can restart while Kubernetes' API is down.
kubernetes "/api/v1/nodes/$NODE_NAME" --fail -o /scratch/node.json

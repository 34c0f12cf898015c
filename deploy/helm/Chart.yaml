apiVersion: v2
name: ironfield
description: A replicated lockstep turn server
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.27.0-0"

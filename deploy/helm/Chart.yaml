apiVersion: v2
name: plasmid
description: A distributed shared-memory object store
version: 3.0.0
appVersion: 3.0.0
kubeVersion: ">=1.27.0-0"

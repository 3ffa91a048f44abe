apiVersion: v2
name: plasmid
description: A distributed shared-memory object store
version: 3.1.0
appVersion: 3.1.0
kubeVersion: ">=1.27.0-0"

apiVersion: v2
name: ferry
description: One member's nodes, gateways and relays
version: 1.0.0
kubeVersion: ">= 1.31.0-0"

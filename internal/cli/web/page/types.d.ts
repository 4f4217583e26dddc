// What api/overview and api/log return. See overview.go.

interface Overview {
  time: number;
  version: string;
  healthy: boolean;
  settled: boolean;
  cluster: string;
  controller: string;
  copies: number;
  problems: string[] | null;
  warnings: string[] | null;
  nodes: ClusterNode[] | null;
  partitions: Partition[];
  consumers: Consumer[] | null;
  role_changes: RoleChange[] | null;
}

interface ClusterNode {
  name: string;
  addr: string;
  zone: string;
  up: boolean;
  drained: boolean;
  problem?: string;
  keys: number;
  memory_bytes: number;
  memory_limit: number;
  connections: number;
  streams: number;
  reads: number;
  writes: number;
  read_p99: number;
  write_p99: number;
}

/** Nodes are places in Overview.nodes. */
interface Partition {
  /** epoch */ e: number;
  /** last saved change */ s: number;
  /** active */ a: number;
  /** replicas */ r?: number[];
  /** pending copies */ p?: number[];
  /** why it is not serving */ x?: string;
}

interface Consumer {
  name: string;
  partitions: number;
  lag_changes: number;
  lag_seconds: number;
}

interface RoleChange {
  time: string;
  count: number;
  active: string;
  cause: string;
  seconds: number;
  failed?: string;
}

interface Branch {
  id: string;
  epoch: number;
  seq: number;
}

# Memory limits that include the page cache. CGROUP_PARENT is described in benchmarks/limit-memory.

# Arguments: name, limit in MiB. Creates the cgroup if it does not exist, and prints its path.
set_memory_limit() {
  local parent=${CGROUP_PARENT:-/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)}
  local cgroup=$parent/$1 limit_mib=$2
  if [ ! -w "$parent/cgroup.procs" ]; then
    echo "error: CGROUP_PARENT=$parent is not a writable cgroup" >&2
    return 1
  fi
  mkdir -p "$cgroup" || return
  if [ -f "$cgroup/memory.max" ]; then
    echo "${limit_mib}M" >"$cgroup/memory.max" || return
    [ ! -f "$cgroup/memory.swap.max" ] || echo 0 >"$cgroup/memory.swap.max" || return
  else
    echo "${limit_mib}M" >"$cgroup/memory.limit_in_bytes" || return
    echo 0 >"$cgroup/memory.swappiness" || return
  fi
  echo "$cgroup"
}

# A page that is already cached stays charged to another cgroup, so a limited process would read it for free.
evict_directory() {
  sync --file-system "$1"
  find "$1" -ignore_readdir_race -type f -exec dd if={} iflag=nocache count=0 status=none \;
}

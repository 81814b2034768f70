# Starts nodes under a memory limit, and their embedder. The caller sets $root and $data_directory first.
source "$root/bin/environment.sh"
select_jdk
worthwise=$root/bin/worthwise
config_file=$data_directory/worthwise.properties
process_ids=()
cgroups=()

get_cgroup() {
  echo "/sys/fs/cgroup/$1$(sed -n "s/^[0-9]*:$1://p" /proc/self/cgroup)"
}

stop_processes() {
  {
    kill -KILL ${process_ids[@]+"${process_ids[@]}"} || true
    wait
  } 2>/dev/null
  [ ${#cgroups[@]} = 0 ] || rmdir "${cgroups[@]}"
}

# Arguments: node count, embedder address, secret file. Exports the administrator key.
write_config() {
  cat >"$config_file" <<SETTINGS
cluster.expected_node_count=$1
embedder.document_url=http://$2/documents/v1/embeddings
embedder.query_url=http://$2/queries/v1/embeddings
security.secret_file=$3
$(tr ' ' '\n' <<<"${NODE_SETTINGS:-}")
SETTINGS
  WORTHWISE_API_KEY=$("$worthwise" key administrator --config "$config_file")
  export WORTHWISE_API_KEY
}

# A page that is already cached stays charged to another cgroup, so the nodes would read it for free.
evict_data_directory() {
  sync --file-system "$data_directory"
  find "$data_directory" -type f -exec dd if={} iflag=nocache count=0 status=none \;
}

start_embedder() {
  "$JAVA_HOME/bin/java" "@$root/bin/node-jvm.options" -Xmx2g -cp "$root/target/lib/*" \
    com.worthwise.embedder.fake.FakeEmbedderMain --listen "$1" --dimensions 768 >"$data_directory/embedder.log" 2>&1 &
  process_ids+=($!)
}

# Arguments: name, memory limit in MiB, then options of "worthwise node". It has $node_roles, or all.
start_node() {
  local name=$1 limit_mib=$2 parent=${CGROUP_PARENT:-$(get_cgroup memory)} cgroup
  shift 2
  [ -w "$parent/cgroup.procs" ] || fail "CGROUP_PARENT=$parent is not a writable cgroup"
  cgroup=$parent/worthwise-$$-$name
  mkdir "$cgroup"
  cgroups+=("$cgroup")
  if [ -f "$cgroup/memory.max" ]; then
    echo "${limit_mib}M" >"$cgroup/memory.max"
    [ ! -f "$cgroup/memory.swap.max" ] || echo 0 >"$cgroup/memory.swap.max"
  else
    echo "${limit_mib}M" >"$cgroup/memory.limit_in_bytes"
    echo 0 >"$cgroup/memory.swappiness"
  fi
  (
    echo "$BASHPID" >"$cgroup/cgroup.procs"
    exec "$worthwise" node --roles "${node_roles:-all}" --name "$name" --failure-domain "$name" --data-dir "$data_directory/$name" \
      --config "$config_file" "$@"
  ) >>"$data_directory/$name.log" 2>&1 &
  process_ids+=($!)
}

wait_until_ready() {
  curl --silent --fail --output /dev/null --retry 180 --retry-delay 1 --retry-all-errors "http://$1/readyz" ||
    fail "the node at address=$1 is not ready; its log is in $data_directory"
}

# Starts nodes under a memory limit, and their embedder. The caller sets $root and $data_directory first.
source "$root/bin/environment.sh"
source "$root/benchmarks/cgroups.sh"
select_jdk
worthwise=$root/bin/worthwise
config_file=$data_directory/worthwise.properties
process_ids=()
cgroups=()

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

start_embedder() {
  "$JAVA_HOME/bin/java" "@$root/bin/node-jvm.options" -Xmx2g -cp "$root/target/lib/*" \
    com.worthwise.embedder.fake.FakeEmbedderMain --listen "$1" --dimensions 768 >"$data_directory/embedder.log" 2>&1 &
  process_ids+=($!)
}

# Arguments: name, memory limit in MiB, then options of "worthwise node". It has $node_roles, or all.
start_node() {
  local name=$1 cgroup
  cgroup=$(set_memory_limit "worthwise-$$-$name" "$2")
  cgroups+=("$cgroup")
  shift 2
  # The secret can be a copy. Only the node's first start in this directory has no log file.
  if [ ! -e "$data_directory/$name.log" ]; then
    mkdir -p "$data_directory/$name"
    touch "$data_directory/$name/new-cluster"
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

BEGIN;

CREATE TABLE pages (
  id bigint PRIMARY KEY,
  workspace_id text NOT NULL,
  title text,
  body text,
  readers text[] NOT NULL CHECK (array_ndims(readers) = 1),
  status text,
  version bigint NOT NULL
);

-- Updates and deletes then carry the former row: its workspace, its version and its large values.
ALTER TABLE pages REPLICA IDENTITY FULL;

-- A delete counts as the row's version plus 1, so the sequence leaves that number free.
CREATE SEQUENCE page_versions INCREMENT BY 2;

CREATE FUNCTION set_page_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.version := nextval('page_versions');
  RETURN NEW;
END $$;

CREATE TRIGGER set_page_version BEFORE INSERT OR UPDATE ON pages
  FOR EACH ROW EXECUTE FUNCTION set_page_version();

-- A row gets its version before it waits for a transaction that frees its ID, possibly under a higher version.
-- WHEN is evaluated right after that wait, and gives such a row a new version.
CREATE FUNCTION renew_page_version() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = public, pg_temp AS $$
BEGIN
  UPDATE pages SET version = version WHERE id = NEW.id;
  RETURN NULL;
END $$;

CREATE TRIGGER renew_inserted_version AFTER INSERT ON pages FOR EACH ROW
  WHEN (NEW.version < pg_sequence_last_value('page_versions')) EXECUTE FUNCTION renew_page_version();

CREATE TRIGGER renew_moved_version AFTER UPDATE ON pages FOR EACH ROW
  WHEN (NEW.id <> OLD.id AND NEW.version < pg_sequence_last_value('page_versions')) EXECUTE FUNCTION renew_page_version();

-- A truncation names no rows, so their pages would stay searchable.
CREATE FUNCTION reject_truncation() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'TRUNCATE % would leave its pages searchable: use DELETE', TG_TABLE_NAME;
END $$;

CREATE TRIGGER reject_truncation BEFORE TRUNCATE ON pages EXECUTE FUNCTION reject_truncation();

CREATE PUBLICATION dbz_publication FOR TABLE pages;

COMMIT;

-- pg_restore gives the table another OID than this one, so that the source connector refuses it.
BEGIN;
DO $$ BEGIN EXECUTE format('COMMENT ON PUBLICATION dbz_publication IS %L', 'pages'::regclass::oid); END $$;
COMMIT;

-- The slot retains every later change until Debezium has published it.
SELECT pg_create_logical_replication_slot('debezium', 'pgoutput');

-- Publishes the rows of an existing table.
UPDATE pages SET version = version;

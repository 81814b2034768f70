CREATE TABLE pages (
  id bigint PRIMARY KEY,
  workspace_id text NOT NULL,
  title text,
  body text,
  readers text[] NOT NULL,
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

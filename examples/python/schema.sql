-- Where each stream resumes.
CREATE TABLE cursors (stream text PRIMARY KEY, cursor jsonb NOT NULL);

-- The caller's. A row goes from new to saved, and then to cleared or rolled back; or from new to refused.
-- It is unknown if the ledger cannot say whether it has a call, which a person must then find out.
CREATE TABLE declarations (
    shipment text PRIMARY KEY CHECK (shipment ~ '^[A-Za-z0-9-]{1,128}$'),
    tonnes integer NOT NULL,
    state text NOT NULL DEFAULT 'new',
    answer jsonb
);
CREATE INDEX ON declarations (shipment) WHERE state = 'new';

-- The worker's. It needs no unique key: each verdict is applied once.
CREATE TABLE cleared (caller text NOT NULL, shipment text NOT NULL, tonnes integer NOT NULL);

"""Makes one table of pieces whose schemas differ, or say something of other rows."""

import json
from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa

from plasmid.errors import InvalidArgument

_ADDED = "plasmid_index"  # In pandas' notes: the column that has been made of a range.
_NUMBERS = {
    "integers": pa.types.is_integer,
    "floats": pa.types.is_floating,
    "decimals": pa.types.is_decimal,
}


def _range_index(table: pa.Table) -> dict[str, Any] | None:
    """Arrow keeps an evenly spaced pandas index as a start, a stop and a step, in the schema."""
    if b'"range"' not in (table.schema.metadata or {}).get(b"pandas", b""):
        return None
    notes = table.schema.pandas_metadata["index_columns"]
    return next((note for note in notes if isinstance(note, dict)), None)


def _with_pandas(table: pa.Table, notes: dict[str, Any]) -> pa.Table:
    return table.replace_schema_metadata(table.schema.metadata | {b"pandas": json.dumps(notes)})


def without_range_index(table: pa.Table) -> pa.Table:
    if _range_index(table) is None:
        return table
    return _with_pandas(table, table.schema.pandas_metadata | {"index_columns": []})


def with_named_index(table: pa.Table) -> pa.Table:
    """As from_pandas gives it with preserve_index=True, unless rows have been taken out since."""
    if (index := _range_index(table)) is None or index["name"] is None:
        return table
    labels = np.arange(index["start"], index["stop"], index["step"], dtype=np.int64)
    if len(labels) != len(table):
        return table
    notes, name = table.schema.pandas_metadata, str(index["name"])
    field = "__index_level_0__" if name in table.column_names else name
    types = {"pandas_type": "int64", "numpy_type": "int64", "metadata": None}
    notes["columns"].append({"name": name, "field_name": field, **types})
    notes |= {"index_columns": [field], _ADDED: field}
    return _with_pandas(table.append_column(field, pa.array(labels)), notes)


def join(tables: list[pa.Table]) -> pa.Table:
    if _range_index(tables[0]) is not None:  # They are from to_piece, or from an earlier release.
        indexed = list(map(with_named_index, tables))
        if all(_range_index(table) is None for table in indexed):
            tables = indexed
    if all(table.schema.equals(tables[0].schema) for table in tables):
        return without_range_index(pa.concat_tables(tables))
    common = set.intersection(*({*table.column_names} for table in tables))
    tables = [_without_added_index(table, common) for table in tables]
    _refuse_differences([table.schema for table in tables])
    for name in tables[0].column_names:
        kinds = [table[name].type for table in tables if table[name].type != pa.null()]
        if not all(map(pa.types.is_dictionary, kinds)):
            tables = [_decoded(table, name) for table in tables]
    try:
        joined = pa.concat_tables(tables, promote_options="permissive")
    except (pa.ArrowInvalid, pa.ArrowTypeError, pa.ArrowNotImplementedError) as error:
        raise InvalidArgument(f"the producers' columns have no type in common: {error}") from None
    return without_range_index(_with_widest_notes(joined, [table.schema for table in tables]))


def _without_added_index(table: pa.Table, common: set[str]) -> pa.Table:
    """Another producer's filter has dropped that index, as PyArrow's would have for all."""
    notes = table.schema.pandas_metadata or {}
    if (field := notes.pop(_ADDED, None)) is None or field in common:
        return table
    notes["columns"] = [note for note in notes["columns"] if note["field_name"] != field]
    return _with_pandas(table.drop_columns(field), notes | {"index_columns": []})


def _with_widest_notes(joined: pa.Table, schemas: list[pa.Schema]) -> pa.Table:
    """A narrower piece's note of a column would have pandas narrow it again."""
    if (notes := joined.schema.pandas_metadata) is None:
        return joined
    for note in notes["columns"]:
        if (name := note.get("field_name")) not in joined.column_names:
            continue
        kind = joined.field(name).type
        wide = (it.pandas_metadata for it in schemas if it.field(name).type == kind)
        own = (
            it for each in filter(None, wide) for it in each["columns"] if it["field_name"] == name
        )
        note |= next(own, {"pandas_type": "object", "numpy_type": "object", "metadata": None})
    return _with_pandas(joined, notes)


def _decoded(table: pa.Table, name: str) -> pa.Table:
    if not pa.types.is_dictionary((field := table.field(name)).type):
        return table
    kind = field.type.value_type
    chunks = [chunk.dictionary_decode() for chunk in table[name].chunks]
    at = table.schema.get_field_index(name)
    return table.set_column(at, field.with_type(kind), pa.chunked_array(chunks, kind))


def _numbers_in(kind: pa.DataType, path: str) -> Iterator[tuple[str, str]]:
    kind = kind.value_type if pa.types.is_dictionary(kind) else kind
    yield from ((path, family) for family, test in _NUMBERS.items() if test(kind))
    for at in range(kind.num_fields):
        step = kind.field(at).name if pa.types.is_struct(kind) else at
        yield from _numbers_in(kind.field(at).type, f"{path}.{step}")


def _refuse_differences(schemas: list[pa.Schema]) -> None:
    """PyArrow would fill a missing column with nulls, and make equal keys of those sent apart."""
    first = schemas[0].names
    families: dict[str, str] = {}
    for schema in schemas:
        if sorted(schema.names) != sorted({*first}):
            raise InvalidArgument(f"one producer has the columns {first}, another {schema.names}")
        for path, family in (it for field in schema for it in _numbers_in(field.type, field.name)):
            if (other := families.setdefault(path, family)) != family:
                raise InvalidArgument(
                    f"{path!r} has {other} from one producer, and {family} from another: "
                    "cast it before `partition`"
                )

"""Reads source code, to tell the containers and arrays that an optimizer updates from its caches and scratch space.

| kind | how the source shows it |
| --- | --- |
| updated | It is changed in place, or an entry is assigned, other than to fill in what was missing. |
| scratch | It is overwritten, and each read follows such a write in the same block. |

Both follow *aliases*: local variables, parameters and results that stand for a part or a view of something else.
"""

import ast
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence

CONTAINER_WRITES = "append appendleft extend insert add update setdefault pop popleft clear".split()
_VIEWS = (
    "get setdefault values items view view_as reshape narrow flatten detach squeeze unsqueeze t transpose split chunk"
).split()
_PASSING_ITEMS_ON = "zip enumerate reversed list tuple".split()
_OVERWRITES = "copy_ zero_ fill_ normal_ uniform_ bernoulli_ fill".split()
_LAYOUT = "shape size numel dtype device".split()
_CONDITIONAL = ast.IfExp, ast.BoolOp, ast.comprehension, ast.Lambda

NameOf = Callable[[ast.AST], str | None]


class Writes:
    def __init__(self, bodies: Sequence[tuple[str, Sequence[ast.stmt], NameOf]]) -> None:
        """Takes each function's name, its statements, and what gives the names of its variables."""
        self._functions = {name for name, _, _ in bodies}
        self._called = {
            name_of(node.func) for _, body, name_of in bodies for node in _nodes(body) if isinstance(node, ast.Call)
        }
        self.aliases: dict[str, set[str]] = defaultdict(set)
        """For each alias, the names that it may stand for."""
        self._bodies = bodies
        for name, body, name_of in bodies:
            for node in _nodes(body):
                self._note_alias(node, name, name_of)

    def note_alias(self, alias: str, value: ast.expr, name_of: NameOf) -> None:
        self.aliases[alias] |= self._origins(value, name_of)

    def updated(self) -> set[str]:
        return self.with_origins(name for _, body, name_of in self._bodies for name in self._updates(body, name_of))

    def scratch(self) -> set[str]:
        overwritten, read = set[str](), set[str]()
        for function, body, name_of in self._bodies:
            overwritten |= {name for each in _nodes(body) for name in self._origins(_overwritten(each), name_of)}
            read |= set(self._stale_reads(body, {}, name_of, is_called=function in self._called))
        return self.with_origins(overwritten) - self.with_origins(read)

    def _note_alias(self, node: ast.AST, function: str, name_of: NameOf) -> None:
        match node:
            case ast.Assign(targets, value):
                pass
            case ast.For(target, value) | ast.comprehension(target, value) | ast.NamedExpr(target, value):
                targets = [target]
            case ast.Return(ast.expr() as value):
                return self.note_alias(function, value, name_of)
            case _:
                return None
        for each in _nodes(targets):
            if isinstance(each, ast.Name) and isinstance(each.ctx, ast.Store):
                self.note_alias(name_of(each) or "", value, name_of)
        return None

    def _origins(self, node: ast.AST | None, name_of: NameOf) -> set[str]:
        """The names of what the expression may be a part or a view of."""
        inner: Sequence[ast.AST] = ()
        match node:
            case ast.Attribute(value, "data" | "T") | ast.NamedExpr(_, value) | ast.ListComp(value):
                inner = [value]
            case ast.Subscript(value) | ast.Starred(value):
                inner = [value]
            case ast.Call(ast.Attribute(value, method)) if method in _VIEWS or is_in_place(method):
                inner = [value]
            case ast.Call(ast.Name(function), arguments) if function in _PASSING_ITEMS_ON:
                inner = arguments
            case ast.Call(function):
                return {name_of(function) or ""} & self._functions
            case ast.IfExp(_, body, orelse):
                inner = [body, orelse]
            case ast.BoolOp(_, items) | ast.Tuple(items) | ast.List(items):
                inner = items
            case ast.Name() | ast.Attribute():
                return {name_of(node) or ""}
        return {name for each in inner for name in self._origins(each, name_of)}

    def with_origins(self, names: Iterable[str]) -> set[str]:
        """The names, and all that they may stand for."""
        found, new = set[str](), set(names)
        while new:
            found |= new
            new = {origin for name in new for origin in self.aliases.get(name, ())} - found
        return found

    def _updates(self, body: Sequence[ast.stmt], name_of: NameOf, missing: set[str] | None = None) -> Iterator[str]:
        """`missing` has the names that a test has found empty, if these statements run only after such a test."""
        for statement in body:
            if isinstance(statement, ast.If):
                when, tested = _missing_when(statement.test)
                lacking = (missing or set()) | self.with_origins(self._origins(tested, name_of))
                yield from self._updates(statement.body, name_of, lacking if when is True else missing)
                yield from self._updates(statement.orelse, name_of, lacking if when is False else missing)
                if when is False and isinstance(statement.body[-1], ast.Return | ast.Continue):
                    missing = lacking
            elif blocks := _blocks(statement):
                for block in blocks:
                    is_handler = any(block is handler.body for handler in getattr(statement, "handlers", ()))
                    yield from self._updates(block, name_of, (missing or set()) if is_handler else missing)
            else:
                for node in ast.walk(statement):
                    names = self._origins(changed_in_place(node) or _changed_container(node), name_of)
                    if missing is None or not (isinstance(node, ast.Subscript) or self.with_origins(names) & missing):
                        yield from names

    def _stale_reads(
        self, body: Sequence[ast.stmt], written: dict[str, ast.expr], name_of: NameOf, *, is_called: bool
    ) -> Iterator[str]:
        """The names that may be read before they are overwritten. `written` has expressions by their text."""
        for statement in body:
            assigned = {
                each.id for each in ast.walk(statement) if isinstance(each, ast.Name) and type(each.ctx) is ast.Store
            }
            written = {
                text: target
                for text, target in written.items()
                if not any(isinstance(each, ast.Name) and each.id in assigned for each in ast.walk(target))
            }
            targets = [target for node in ast.walk(statement) if (target := _overwritten(node))]
            unread = list(targets)
            match statement:
                case ast.Assign([ast.Name() as alias], value) if name_of(alias) != alias.id:
                    unread.append(value)
                case ast.Return(ast.expr() as value) if is_called:
                    unread.append(value)
                case ast.AugAssign(target):
                    yield from () if ast.unparse(target) in written else self._origins(target, name_of)
            for part in ast.iter_child_nodes(statement):
                if not isinstance(part, ast.stmt | ast.ExceptHandler | ast.match_case):
                    yield from _reads(part, unread, written, name_of)
            for block in (blocks := _blocks(statement)):
                yield from self._stale_reads(block, written, name_of, is_called=is_called and not _is_def(statement))
            # In a comprehension or behind `and`, the write may not happen.
            if not blocks and not any(isinstance(each, _CONDITIONAL) for each in ast.walk(statement)):
                written |= {ast.unparse(target): target for target in targets}


def is_in_place(method: str) -> bool:
    return method.endswith("_") and not method.startswith("__")


def changed_in_place(node: ast.AST) -> ast.expr | None:
    """The array that this one operation writes to."""
    match node:
        case ast.AugAssign(target):
            return target
        case ast.Call(ast.Attribute(_, method), [first, *_]) if method.startswith("_foreach") and is_in_place(method):
            return first
        case ast.Call(ast.Attribute(target, method)) if is_in_place(method):
            return target
        case ast.Call(keywords=keywords):
            return next((each.value for each in keywords if each.arg == "out"), None)
    return None


def _changed_container(node: ast.AST) -> ast.expr | None:
    match node:
        case ast.Subscript(target, _, ast.Store()):
            return target
        case ast.Call(ast.Attribute(target, method)) if method in CONTAINER_WRITES and method != "setdefault":
            return target
    return None


def _overwritten(node: ast.AST) -> ast.expr | None:
    """The array that this one operation writes to without reading it."""
    match node:
        case ast.Call(ast.Attribute(target, method)) if method in _OVERWRITES:
            return target
        case ast.Call(keywords=keywords):
            return next((each.value for each in keywords if each.arg == "out"), None)
    return None


def _missing_when(test: ast.expr) -> tuple[bool | None, ast.expr | None]:
    """The result of the test that says that something has not been made yet, and that thing."""
    match test:
        case ast.Compare(_, [ast.In() | ast.NotIn() as operator], [container]):
            return isinstance(operator, ast.NotIn), container
        case ast.Compare(value, [ast.Is() | ast.IsNot() as operator], [ast.Constant(None)]):
            return isinstance(operator, ast.Is), value
        case ast.UnaryOp(ast.Not(), operand):
            when, tested = _missing_when(operand)
            return not when, tested
        case ast.BoolOp(ast.Or(), [first, *_]) if _missing_when(first)[0]:
            return _missing_when(first)
    return None, None


def _reads(node: ast.AST, unread: list[ast.expr], written: dict[str, ast.expr], name_of: NameOf) -> Iterator[str]:
    """The names whose values the expression may read, apart from those in `written` and the views in `unread`."""
    if any(type(node) is type(each) and ast.unparse(node) == text for text, each in written.items()):
        return
    children = list(ast.iter_child_nodes(node))
    is_unread = any(node is each for each in unread) or isinstance(getattr(node, "ctx", None), ast.Store)
    match node:
        case ast.Attribute(value, attribute) if attribute in _LAYOUT:
            unread = [*unread, value]
        case ast.Compare() if (tested := _missing_when(node)[1]) is not None:
            unread = [*unread, tested]
        case ast.Subscript(value) if is_unread:
            unread = [*unread, value]
        case ast.Call(ast.Attribute(value, method)) if is_unread and method in _VIEWS:
            unread = [*unread, value]
        case ast.Call(function) if is_unread:
            unread = [*unread, function]
        case ast.Name() | ast.Attribute() if not is_unread:
            yield name_of(node) or ""
    for child in children:
        yield from _reads(child, unread, written, name_of)


def _is_def(statement: ast.stmt) -> bool:
    return isinstance(statement, ast.FunctionDef | ast.AsyncFunctionDef)


def _blocks(statement: ast.stmt) -> list[list[ast.stmt]]:
    """The lists of statements directly inside it."""
    parts = [statement, *getattr(statement, "handlers", ()), *getattr(statement, "cases", ())]
    return [block for each in parts for field in ("body", "orelse", "finalbody") if (block := getattr(each, field, []))]


def _nodes(trees: Iterable[ast.AST]) -> Iterator[ast.AST]:
    return (node for each in trees for node in ast.walk(each))

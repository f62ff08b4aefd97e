"""Reads source code, to tell the values that may steer an optimizer from those that it only reports.

A value is known by its name: that of a variable, an attribute or a constant key. It *steers* unless all that is done
with it is to print it, to log it, or to compute other values that don't steer.
In code without a source, every value steers that is not merely added to.
"""

import ast
import builtins
import functools
import itertools
import linecache
import re
import types
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import torch

from ._variables import default_name, instructions
from ._writes import CONTAINER_WRITES, Writes, changed_in_place

_REPORT_WORDS = (
    "print pprint log write writerow writerows dump flush save savez savetxt savefig report debug info warn warning "
    "error exception scalars? postfix description plot hist histogram figure image text show track observe put send"
).split()
_REPORT = re.compile(rf"(.*_)?({'|'.join(_REPORT_WORDS)})(_.+)?")
_COLLECTING = "append appendleft extend add".split()
_MARKED_CLOCK = re.compile(r"(time|perf_counter|monotonic|process_time|thread_time)(_ns)?")
_OTHER_CLOCKS = "now utcnow today strftime ctime asctime localtime gmtime elapsed_time".split()
_CLOCK_OWNERS = "time datetime date".split()
_KEEPING_MARKS = "round abs min max sum dict list tuple get".split()
_CONVERSIONS = "int float str round floor ceil array tensor isoformat timestamp total_seconds timedelta".split()
_STEERS = "the step"
"""Stands for whatever a statement may do that is no assignment to a name."""
_RETURNS = "whether it returns"
_CALL_OF = "a call of "
_RESULT_OF = "the result of "
_COMMON_FUNCTIONS = {name for each in (builtins, dict, list, torch.Tensor) for name in dir(each)}
"""To call one of these, such as `sum`, is not to read a variable or an attribute of the same name."""

_Definition = ast.FunctionDef | ast.Lambda | ast.Module


class _Scope(NamedTuple):
    """A function. Its local variables get a prefix, which keeps them apart from other names."""

    name: str
    prefix: str
    variables: set[str]

    def name_of(self, node: ast.AST) -> str | None:
        match node:
            case ast.Name(name):
                return self.prefix + name if name in self.variables else name
            case ast.Attribute(_, name) | ast.Subscript(_, ast.Constant(str(name))) | ast.Constant(str(name)):
                return name
        return None

    def names_in(self, nodes: Iterable[ast.AST]) -> set[str]:
        inside = [each for node in nodes for each in ast.walk(node)]
        called = {each.func for each in inside if isinstance(each, ast.Call)}
        return {
            _RESULT_OF + name if each in called and name in _COMMON_FUNCTIONS else name
            for each in inside
            if (name := self.name_of(each))
        }

    def is_local(self, name: str) -> bool:
        return name.startswith(self.prefix)


class Flows:
    def __init__(self, definitions: Iterable[_Definition], steering: Iterable[str] = ()) -> None:
        """`steering` has the names that code elsewhere reads."""
        self._sources: dict[str, set[str]] = defaultdict(set, {_STEERS: set(steering)})
        """For each name that is assigned, those that its value depends on."""
        self._assignments: list[tuple[str, ast.expr, _Scope]] = []
        self._arguments: list[tuple[str, ast.expr, _Scope]] = []
        """Like assignments, what each call passes to the parameters of any function of that name."""
        self._functions: set[str] = set()
        """The names of those that return something. The name stands for the result."""
        self._bound_otherwise: set[str] = set()
        """The names that may get a value other than by `_assignments`, as a parameter or a key in `{...}` does."""
        self.accumulated: set[str] = set()
        """The names whose new value is computed from their old one."""
        scopes = {
            each: _Scope(getattr(each, "name", "<lambda>"), f"local {number} ", _local_variables(each))
            for number, each in enumerate(definitions)
        }
        bodies = {each: each.body if isinstance(each.body, list) else [ast.Return(each.body)] for each in scopes}
        self.writes = Writes([(scope.name, bodies[each], scope.name_of) for each, scope in scopes.items()])
        self._note_arguments(scopes)
        self._note_defaults(scopes)
        named = {name for each, scope in scopes.items() for name in scope.names_in([each])}
        for each, scope in scopes.items():
            self._bound_otherwise.update(_possible_keys(each))
            assigned = self._read(bodies[each], scope)
            self._depend(assigned, {scope.prefix + _RETURNS})
            if _REPORT.fullmatch(scope.name):
                # The name alone doesn't make it harmless, as `save_slow_weights` shows.
                effects = {name for name in assigned if not scope.is_local(name)}
                self._depend(effects if _writes_to_an_array(each) else effects - {_STEERS}, {_CALL_OF + scope.name})
            self._depend({_RESULT_OF + scope.name}, {scope.name})
            if named.isdisjoint([scope.name, _RESULT_OF + scope.name]) or scope.name.startswith("__"):
                # It is called under another name.
                self._depend({_STEERS}, {scope.name})
        self.updated = self.writes.updated()
        """The names of the containers and arrays that are changed, other than as a cache is filled."""
        self.steering = self.with_sources({_STEERS})
        self.only_reported = self._sources.keys() - self.steering
        """The names that are assigned, and don't steer."""

    def with_sources(self, names: set[str]) -> set[str]:
        """The names, and all that their values depend on."""
        found, new = set[str](), names
        while new:
            found |= new
            new = {source for name in new for source in self._sources.get(name, ())} - found
        return found

    def call_steers(self, name: str) -> bool:
        """Whether the result of a call under that name may steer."""
        return not self.steering.isdisjoint([name, _RESULT_OF + name])

    def times(self, clocks: Iterable[str], *, is_direct: bool = False) -> dict[str, bool]:
        """The names of what is computed from a clock, and whether it keeps the mark of `_clocks.py`.

        Args:
            clocks: Other names that the program has for the clocks of the `time` module.
            is_direct: Follows no attributes and no arguments, since those may hold more than times.
        """
        found: dict[str, bool] = {}
        followed = dict.fromkeys(clocks, True)
        while True:
            before = dict(found)
            for name, value, scope in self._assignments + ([] if is_direct else self._arguments):
                if marks := _marks(value, scope, followed):
                    found[name] = found.get(name, True) and all(marks)
                    if not is_direct or scope.is_local(name) or name in self._functions:
                        followed[name] = found[name]
            if found == before:
                return found

    def certain_times(self, clocks: Iterable[str], aliases: Iterable[str]) -> set[str]:
        """The names that are assigned nothing but `None` and times without a mark, whichever branch is taken.

        Args:
            clocks: As for `times`.
            aliases: Other names that the program has for `time`, `datetime` and `date`.
        """
        owners = {*_CLOCK_OWNERS, *aliases}
        assigned = defaultdict(list)
        for name, value, scope in self._assignments:
            if name in self._functions or not _is_none(value):
                assigned[name].append((value, scope))
        found: dict[str, bool] = {}
        followed = dict.fromkeys(clocks, True)
        while True:
            before = len(found)
            for name in sorted(assigned.keys() - found.keys() - self._bound_otherwise):
                marks = [_certain_marks(it, scope, followed, self._functions, owners) for it, scope in assigned[name]]
                if all(marks):
                    found[name] = any(map(all, marks))
                    if assigned[name][0][1].is_local(name) or name in self._functions:
                        followed[name] = found[name]
            if len(found) == before:
                return {name for name, is_marked in found.items() if not is_marked}

    def _note_arguments(self, scopes: dict[_Definition, _Scope]) -> None:
        functions = defaultdict(list)
        for each, scope in scopes.items():
            if isinstance(each, ast.FunctionDef):
                names = [argument.arg for argument in each.args.args if argument.arg not in ("self", "cls")]
                functions[each.name].append((scope.prefix, names))
        for each, scope in scopes.items():
            for call in (node for node in ast.walk(each) if isinstance(node, ast.Call)):
                for prefix, names in functions.get(scope.name_of(call.func) or "", ()):
                    passed = [*zip(names, call.args, strict=False), *((it.arg, it.value) for it in call.keywords)]
                    self._arguments += [(f"{prefix}{name}", value, scope) for name, value in passed]
                    for name, value in passed:
                        self.writes.note_alias(f"{prefix}{name}", value, scope.name_of)

    def _note_defaults(self, scopes: dict[_Definition, _Scope]) -> None:
        """A parameter may stand for its default, which lasts from call to call as a global variable does."""
        for each, scope in scopes.items():
            for node in () if isinstance(each, ast.Module) else ast.walk(each.args):
                if isinstance(node, ast.arg):
                    self._bound_otherwise.add(scope.prefix + node.arg)
                    default = default_name(scope.name, node.arg)
                    self._depend({scope.prefix + node.arg}, {default})
                    self.writes.aliases[scope.prefix + node.arg].add(default)

    def _read(self, statements: Sequence[ast.stmt], scope: _Scope) -> set[str]:
        """Returns the names that the statements assign."""
        return {name for each in statements for name in self._read_statement(each, scope)}

    def _read_statement(self, statement: ast.stmt, scope: _Scope) -> set[str]:
        match statement:
            case ast.Assign(targets, value):
                return {name for target in targets for name in self._assign(target, value, scope)}
            case ast.AnnAssign(target, _, ast.expr() as value):
                return self._assign(target, value, scope)
            case ast.AugAssign(target, _, value):
                # A local variable may be a parameter, which this changes in place.
                if isinstance(target, ast.Name) and target.id in scope.variables:
                    self._depend({_STEERS}, scope.names_in([target]))
                return self._assign(target, ast.Tuple([target, value]), scope)
            case ast.Expr(ast.Call(ast.Attribute(target, method), values, keywords)) if method in CONTAINER_WRITES:
                assigned = self._assign(target, ast.Tuple([*values, *(each.value for each in keywords)]), scope)
                if isinstance(target, ast.Name) and target.id in scope.variables:
                    self._depend(self.writes.with_origins(assigned), assigned)
                return assigned
            case ast.Expr(ast.Call(ast.Name(name) | ast.Attribute(_, name)) as call) if _REPORT.fullmatch(
                name
            ) and not changed_in_place(call):
                return self._depend({_CALL_OF + name}, scope.names_in([*call.args, *call.keywords]))
            case ast.If(test, body, orelse):
                return self._depend(self._read([*body, *orelse], scope), scope.names_in([test]))
            case ast.For(target, items, body, orelse):
                assigned = scope.names_in([target]) | self._read([*body, *orelse], scope)
                return self._depend(assigned, scope.names_in([items]))
            case ast.With(items, body):
                return self._depend(self._read(body, scope), scope.names_in(items))
            case ast.Try(body, handlers, orelse, finalbody):
                handling = [each for handler in handlers for each in handler.body]
                return self._read([*body, *handling, *orelse, *finalbody], scope)
            case ast.FunctionDef(body=body) | ast.ClassDef(body=body):
                inner = scope._replace(name=statement.name)
                self._read(body, inner)
                # It may be passed on, or called from another file.
                self._depend({_STEERS}, {inner.name, inner.prefix + _RETURNS})
                return set()
            case (
                ast.Global() | ast.Nonlocal() | ast.Pass() | ast.Import() | ast.ImportFrom() | ast.Expr(ast.Constant())
            ):
                return set()
            case ast.Return(value):
                result = value or ast.Constant(None)
                self._functions.add(scope.name)
                self._assignments.append((scope.name, result, scope))
                return self._depend({scope.name}, scope.names_in([result])) | {scope.prefix + _RETURNS}
            case ast.Expr(ast.Call(ast.Attribute(target, method)) as call) if method.endswith("_"):
                # To write to a tensor in place is not to read it.
                written = {it for node in _path(target) if (it := scope.name_of(node)) and not scope.is_local(it)}
                self._depend(written, set())
                return self._depend({_STEERS}, scope.names_in([call]) - written)
        return self._depend({_STEERS}, scope.names_in([statement]))

    def _assign(self, target: ast.expr, value: ast.expr, scope: _Scope) -> set[str]:
        if isinstance(target, ast.Tuple | ast.List):
            if not isinstance(value, ast.Tuple) or len(value.elts) != len(target.elts):
                self._bound_otherwise |= scope.names_in([target])
                return self._depend(scope.names_in([target]), scope.names_in([value]))
            pairs = zip(target.elts, value.elts, strict=True)
            return {name for each, item in pairs for name in self._assign(each, item, scope)}
        path = list(_path(target))
        names = [name for node in path if (name := scope.name_of(node))]
        if len(names) > 1 and scope.is_local(names[-1]):
            # Such as `self`, or the state of a parameter.
            names.pop()
        elif not names or (len(path) > 1 and scope.is_local(names[0])):
            names.append(_STEERS)
        # An element of an array loses a time's mark, as the argument of an unknown function does.
        is_element = isinstance(target, ast.Subscript) and not scope.name_of(target)
        self._assignments.append((names[0], ast.Call(ast.Constant(None), [value], []) if is_element else value, scope))
        sources = scope.names_in([value])
        self.accumulated |= sources & {names[0]}
        indices = [each.slice for each in path if isinstance(each, ast.Subscript) and not scope.name_of(each)]
        return self._depend(set(names), sources | scope.names_in(indices))

    def _depend(self, assigned: set[str], sources: set[str]) -> set[str]:
        for name in assigned:
            self._sources[name] |= sources
        return assigned


def _marks(node: ast.AST, scope: _Scope, times: dict[str, bool]) -> set[bool]:
    """For each time in the expression, whether it still has its mark in the result."""
    if isinstance(node, ast.Compare | ast.Constant):
        return set()
    if isinstance(node, ast.Name | ast.Attribute | ast.Subscript):
        return {times[name]} if (name := scope.name_of(node)) in times else set()
    children = [node.body, node.orelse] if isinstance(node, ast.IfExp) else list(ast.iter_child_nodes(node))
    loses_marks = isinstance(node, ast.JoinedStr)
    if isinstance(node, ast.Call):
        called = scope.name_of(node.func) or ""
        if called in _OTHER_CLOCKS or _MARKED_CLOCK.fullmatch(called):
            return {called not in _OTHER_CLOCKS}
        if called == "len":
            return set()
        children += [node.func.value] if isinstance(node.func, ast.Attribute) else []
        loses_marks = called not in _KEEPING_MARKS and called not in times
    return {mark and not loses_marks for child in children for mark in _marks(child, scope, times)}


def _certain_marks(
    value: ast.expr, scope: _Scope, times: dict[str, bool], functions: set[str], owners: set[str]
) -> set[bool]:
    """Like `_marks`, but none if a choice or a call may drop the time. `functions` are the program's own."""
    for node in ast.walk(value):
        if isinstance(node, ast.IfExp | ast.BoolOp):
            return set()
        if isinstance(node, ast.Call) and (called := scope.name_of(node.func) or "") not in times:
            # The program's own `self.now()` may count steps, and `strftime` may format a date from its data.
            *_, owner = _path(node.func)
            is_clock = called in _OTHER_CLOCKS or _MARKED_CLOCK.fullmatch(called)
            is_known = called in _CONVERSIONS or (is_clock and scope.name_of(owner) in owners)
            if not is_known or called in functions:
                return set()
    return _marks(value, scope, times)


def _possible_keys(definition: _Definition) -> Iterator[str]:
    """Keywords and strings, but not `x["key"]`, `x.get("key")`, `"key" in x`, `{"key": None}` or `key=None`."""
    looked_up: set[ast.AST] = set()
    for node in ast.walk(definition):
        match node:
            case ast.Subscript(_, key) | ast.Call(ast.Attribute(_, "get"), [key, *_]) | ast.Compare(key):
                looked_up.add(key)
            case ast.Dict(keys, values):
                pairs = zip(keys, values, strict=True)
                looked_up.update(key for key, it in pairs if key and _is_none(it))
            case ast.keyword(_, value) if _is_none(value):
                pass
            case ast.keyword(str(name)) | ast.Constant(str(name)) if node not in looked_up:
                yield name


def _is_none(node: ast.AST) -> bool:
    return isinstance(node, ast.Constant) and node.value is None


def _writes_to_an_array(definition: _Definition) -> bool:
    """A sum that begins with a number is none."""
    nodes = list(ast.walk(definition))
    sums = {
        ast.unparse(node.targets[0])
        for node in nodes
        if isinstance(node, ast.Assign) and isinstance(node.value, ast.Constant | ast.JoinedStr)
    }
    sums |= {name for node in nodes if isinstance(node, ast.Global | ast.Nonlocal) for name in node.names}
    return any(
        not isinstance(node, ast.AugAssign) or (isinstance(target, ast.Name) and target.id not in sums)
        for node in nodes
        if (target := changed_in_place(node))
    )


def _path(target: ast.expr) -> Iterator[ast.expr]:
    """For `a.b[c]`, that and `a.b` and `a`."""
    yield target
    if isinstance(target, ast.Attribute | ast.Subscript):
        yield from _path(target.value)
    elif isinstance(target, ast.Call) and isinstance(target.func, ast.Attribute):
        # As in `statistics.setdefault(key, []).append(value)`.
        yield from _path(target.func.value)


def _local_variables(definition: _Definition) -> set[str]:
    found, others = set(), set()
    for node in () if isinstance(definition, ast.Module) else ast.walk(definition):
        match node:
            case ast.arg(name) | ast.Name(name, ast.Store()):
                found.add(name)
            case ast.Global(names) | ast.Nonlocal(names):
                others.update(names)
    return found - others


def definitions_of(function: types.FunctionType) -> list[_Definition]:
    """One line may have several lambdas."""
    code = function.__code__
    definitions = _definitions(code.co_filename)
    if found := definitions.get((code.co_firstlineno, code.co_name)):
        return found

    def distance(line: int) -> tuple[int, int]:
        names = _Scope("", "", set()).names_in(definitions[line, code.co_name])
        return len(set(code.co_names) - names - _COMMON_FUNCTIONS), abs(line - code.co_firstlineno)

    # The file has been edited since it was imported.
    lines = [line for line, name in definitions if name == code.co_name]
    return definitions[min(lines, key=distance), code.co_name] if lines else []


def read_without_source(function: types.FunctionType) -> set[str]:
    """The names that its bytecode may read. The methods that a dataclass is given are taken to steer nothing."""
    if function.__name__.startswith("__") and function.__name__ != "__call__":
        return set()
    return {
        default_name(function.__code__.co_name, each.argval) if each.opname == "LOAD_FAST" else each.argval
        for each, following in itertools.pairwise(instructions(function.__code__))
        if each.opname.startswith("LOAD_") and isinstance(each.argval, str)
        if not (following.opname in ("LOAD_METHOD", "LOAD_ATTR") and following.argval in _COLLECTING)
    }


def is_only_reported(name: str, own_file: object, files: Iterable[str]) -> bool:
    """Whether one of the files assigns the name, and it steers in none.

    Outside `own_file`, a variable of that name is another one, in a module that only some workers may have imported.
    """
    is_assigned = False
    for file in files:
        before = r"\b" if file == own_file else r"(\.|\bimport .*\b)"
        if re.search(rf"{before}{re.escape(name)}\b", "".join(linecache.getlines(file))):
            flows = _flows_in(file, name)
            if name in flows.steering:
                return False
            is_assigned |= name in flows.only_reported
    return is_assigned


def _flows_in(file: str, name: str) -> Flows:
    """Code elsewhere may read whatever the file assigns, but for local variables, lists of lines, and `name`."""
    module, read_elsewhere, collected = _parsed(file), set[str](), set[str]()
    scope = _Scope("", "", set())
    for node in ast.walk(module):
        if isinstance(node, ast.Global):
            read_elsewhere.update(node.names)
        elif isinstance(node, ast.Attribute | ast.Subscript) and isinstance(node.ctx, ast.Store):
            read_elsewhere |= scope.names_in([node])
        elif isinstance(node, ast.Attribute) and node.attr == "append":
            collected |= scope.names_in([node.value])
    return Flows([module], read_elsewhere - collected - {name})


@functools.cache
def _definitions(file: str) -> dict[tuple[int, str], list[_Definition]]:
    """A file's functions, by their first line and their name."""
    found: dict[tuple[int, str], list[_Definition]] = defaultdict(list)
    for node in ast.walk(_parsed(file)):
        if isinstance(node, ast.FunctionDef):
            first = min([node.lineno, *(each.lineno for each in node.decorator_list)])
            found[first, node.name].append(node)
        elif isinstance(node, ast.Lambda):
            found[node.lineno, "<lambda>"].append(node)
    return found


@functools.cache
def _parsed(file: str) -> ast.Module:
    try:
        return ast.parse("".join(linecache.getlines(file)))
    except (SyntaxError, ValueError):
        return ast.Module([], [])

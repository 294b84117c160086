# One user sends another's request IDs.
from lib import *
adm=user('default','rights=["read","write","scan","operate","backup"]')+user('o','acl="~* +@all"')
c=Cluster(3,3,3,'',adm+user('t','acl="~{*}mine* +@all"'),21000); a,o,t=c.conn(),c.conn('o'),c.conn('t',1)
a('SET','{x}hidden','SECRET'); s="redis.call('INCR',KEYS[1]) return redis.call('GET','{x}hidden')"; sha=a('SCRIPT','LOAD',s); time.sleep(.3)
def tx(k,*cs): k('MULTI'); [k(*x) for x in cs]; return k('EXEC')
forms=dict(sha=lambda k,i:k('ONCE',i,'EVALSHA',sha,1,'{x}mine'),across=lambda k,i:k('ONCE',i,'EVAL',s,2,'{x}mine','{y}mine'),
 multi=lambda k,i:tx(k,('ONCE',i,'INCR','{x}mine'),('EVAL',s,1,'{x}mine')),ro=lambda k,i:tx(k,('ONCE',i,'INCR','{x}mine'),('EVAL_RO',"return redis.call('GET','{x}hidden')",1,'{x}mine')),
 multiacross=lambda k,i:tx(k,('ONCE',i,'INCR','{x}mine'),('INCR','{y}mine'),('EVAL',s,1,'{x}mine')),error=lambda k,i:k('ONCE',i,'EVAL',"redis.call('INCR',KEYS[1]) error(redis.call('GET','{x}hidden'))",1,'{x}mine'))
for n,f in forms.items():
    for w,k in (('default',a),('o',o)): i=rid(); print(n,w,str(f(k,i))[:30],'| again',str(f(k,i))[:30],'| tenant',str(f(t,i))[:60])
i=rid(); x=('ONCE',i,'EVAL',"return redis.call('INCR',KEYS[1])",1,'{x}mine2'); print(t(*x),c.conn('t',2)(*x))
c.users(adm+user('t','acl="~{*}mine* ~more* +@all"')); time.sleep(3); print('own retry after a widened acl:',t(*x),a('GET','{x}mine2'))
print(c.run('move-slots','0-16383','--to',0)[0],t(*x),a('GET','{x}mine2'))
